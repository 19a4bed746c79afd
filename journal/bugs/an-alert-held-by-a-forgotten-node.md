# An alert that a forgotten node held

**Found by** an independent test of [the fix for false resolves](alerts-resolved-without-evidence.md), which brought it. No release had it.

**How it showed.** A rule with a range of ten minutes ceased to hold after a node had gone. That node was forgotten, and 75 s later the alert was still firing.

**Cause.** Each past answer in the rule's range was judged by the nodes that it had expected then.

**Fix.** A past answer's missing nodes do not count as far as their region, and the fleet, have since come to expect fewer.

**Test.** `alert.TestANodeThatIsNoLongerExpectedIsNotLostFromARange`.

**Cost.** None.
