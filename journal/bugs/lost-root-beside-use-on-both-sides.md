# A lost root, with use on both sides

**How it showed.** A tester's key used 2,000 on each side of a cut, of 5,000. The smaller side's root came back on an empty disk, and the key got 7,111.

**The cause.** That root alone had its side's use. Its peers had a lower bound, which was merged with the majority's sum by the higher.

**The fix.** It publishes [a holding](../a-sum-for-each-root.md), which all count until it is withdrawn.

**The cost.** About 12 bytes for each holding in a posting, 5 in each list, and 4 in each saved frame.

**What is left.** While a fleet has nodes of 0.2.0, the fault is as it was there. In such a fleet, a side of new nodes only can have its use counted twice for a few rounds after the heal.

**Tests.** `limit.TestUseOnBothSidesAddsUpThoughOneLosesItsRoot`, `limit.TestHoldingsAgreeAndNoneReturns`, `limit.TestAHoldingCountsOnceThroughItsHoldersRestart`, `limit.TestAnEarlierReleaseDoublesNoHoldingAndKeepsALostOne` and `limit.TestAnEarlierReleasesLedgerOpensWhole`.
