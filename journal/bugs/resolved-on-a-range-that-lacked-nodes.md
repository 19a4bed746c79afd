# Alerts were resolved on figures that lacked their nodes

**Found by** an independent test of the alerts, on real agents, in three ways.

| How it showed | What the sender assumed |
| --- | --- |
| The slow node was down for 12 s. A rule with `offset 1m` was resolved 76 s later. | The rule had read all epochs up to the one in which it last held. |
| A sender came back from a cut, and posted `resolved` for an alert that the others saw hold. | Its own answers were those on which the rule had held. |
| The slow node's own cut healed just before it looked, and it resolved the alert. | The same, though its answer of that epoch had since become the majority's. |

**Cause.** Lost nodes were looked for only after the epoch in which the rule last held, and the sender's own answers said who had been missing all along.

**Fix.** Every answer in the rule's present range must have the nodes. Only those are excused that all answers have lacked, from the range in which it last held until now.
And none is, unless the sender's answer of that epoch counts the same processes as the one on which it held. An alert has 32 bits of that fingerprint for this, while any node is missing.

A first fix only moved the search back by the rule's offsets. It left the other two, and was taken out.

**Cost.** An alert whose cause ends soon after a restart of 1% of the fleet goes on until that has left its range.

**Tests.** `alert.TestARestartResolvesNoRuleThatReadsItLater`, `TestASenderWhoseRangeHasACutResolvesNothing` and `TestTheSlowNodesReturnFromACutResolvesNothing`.
