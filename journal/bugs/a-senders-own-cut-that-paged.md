# A sender's own cut raised a page for the majority

**Found by** an independent test of the alerts, on real agents.

The first sender of twelve was cut off for one answer. A rule on low traffic over a minute then paged with 1,017 a second, where the fleet's answers gave 1,183.

**Cause.** A node keeps the answers that it had in a minority, and its ranges read them after the heal.

**Fix.** Such a node evaluates no rule that reaches back into its cut. It takes a ticket behind the others' until the cut has left all ranges, so they become the senders. If it is drawn first even so, nobody has better answers, and it evaluates.

The handicap of a node that cannot deliver was not reused: it would put the only node that can deliver behind those that cannot, for up to an hour.

The first fix let such a node keep the rule's pending alerts, which it never saw lapse. A tester showed that it handed them back, so that `for` bridged any break. It now has only those of the latest note (`TestABreakStartsForOverWhileASenderLeavesTheRuleToOthers`).

**Cost.** If all the senders were cut off, rules with a range skip the first epoch after the heal.

**Tests.** `alert.TestASendersOwnCutRaisesNoPageForTheMajority` and `TestRulesAreEvaluatedAfterACutThatAllTheirSendersHad`.
