# The mean of a folded group

**How it showed.** A customer had ten readings of 10 on one node, and three of 1,000 that another node folded away. Its mean read 10 for 238.5, with no bounds.

**Cause.** `Group` embeds the figures of the readings that are known to be its own, and overrides those that folding can spoil. It did not override the mean.

Going through every other figure found four more faults.

- `sum` is a lower bound only if no reading is negative. It is now unknown if one is.
- Under `match`, `other` had no bounds, although folded readings that pass may belong to it.
- Prometheus's `maybe_above_total` multiplied a share of `count_at_most` values by `count`. It also added nothing for an epoch that did not list the group.
- A rate had no upper bound there, and a sum with no finite one looked exact.

**Tests.** `TestAFoldedGroupHasNoFigureThatMayBeWrong` and `TestAFoldedGroupsValuesAboveALimitAreBounded`. The audit now checks a folded group's mean, minimum and maximum too.
