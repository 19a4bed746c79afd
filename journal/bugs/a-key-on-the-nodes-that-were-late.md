# A key on the nodes that were late

**How it showed.** `limit.TestLimitsHoldOverSlowLinks` failed with 3 seeds of 39, on a minute of 0.86 times the rate.

**The cause.** A report from the far region was lost once, and its copy came after the list. The root scaled every key by the share of reports that it had, 7 of 9. One key had two thirds of its traffic on those two nodes, so it seemed to have calmed down. It got twice its rate for an epoch, and then paid that back.

**The fix.** While reports are missing, a fall in a throttled key's demand is not believed. The missing nodes are taken to have admitted what is missing.

**What is left.** Under 5% of the reports can be missing unnoticed, as in a large fleet.

**Test.** `limit.TestAKeyOnTheNodesThatAreMissingIsNotFreed`.
