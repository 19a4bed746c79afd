# Alerts were resolved without evidence

**Found by** the check that opened this round, on real agents.

A firing alert was resolved in a rolling deploy, when its metric folded, after one restart under a `__window__`, and a minute after the failing node crashed.

The number of missing nodes was compared with that at the last epoch in which the rule held. In a deploy one node is always missing, and a rate goes on holding after its node has gone. Of a query's notes only "could not be fetched" was read, and only the newest answer's status.

Now `state.inDoubt` decides, from two things.

- **The query's notes.** Figures that are folded or dropped, that lack an epoch or a hundredth of the nodes in a stripe, or that are partial where the rule reads only converged ones, are no evidence. Which figures a rule reads is worked out from its selectors, so a pattern on `__name__` counts too.
- **Who is missing.** A node is excused only if it was missing throughout the range of the last evaluation that held, and ever since.

A total has no names, and asking for them takes messages across the fleet just when it is in trouble. So the second [goes by fingerprints](two-nodes-that-changed-places.md).

Figures marked `incomplete` do not hold an alert. One failing scrape target in a large fleet would delay every end by an hour.

The cost: an alert that ceases to hold while nodes restart goes on until its rule's range is whole again, for up to an hour. One on a metric that is always folded ends an hour late.

The tests are `alert.TestARollingDeployResolvesNothing`, `TestOneNodesReturnDoesNotMakeUpForAnother`, `TestARateThatFadesAfterACrashResolvesNothing`, `TestWithheldFiguresResolveNothing` and `TestFoldedFiguresResolveNothing`. `TestANodeThatWasAwayAllAlongHoldsNoAlert` guards the other side.
