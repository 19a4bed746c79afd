# Limits behind very slow links

**How it showed.** A tester found that late reports lifted a rate. With a region 1.5 s slower each way, its key got three times its rate for good.

**The cause.** Its reports came after every list, and late counts were dropped unless their key was listed. And the maker of a first, partial answer decided as a root before the whole answer came from another.

**The fix.** Late counts go into the next round, with the number of their nodes, and stand in for as many reports that are missing then. A root whose last answer became whole only after a while waits as long for this one, up to 4.8 s. A balance is paid back more slowly where counts lag.

**What each gained.** With stand-ins alone, the far key's minutes were 0.89 to 1.24, but where the slow region made the whole answer, a quota of 3,000 admitted up to 4,023. With the wait it admitted at most 3,265, in 21 runs.

**The cost.** The first round of a cut can decide up to 4.8 s after its answer, if the round before had a late revision.

**What is left.** In 3 of those 21 runs a key still got under 0.85 of its rate in a minute after the second. A cold flood can pass there for 35 s, and is then still being repaid. From about 2 s each way the live tree itself splits, and each part gives a new key its whole limit, as in a partition.

**Tests.** `limit.TestLimitsHoldBehindAVerySlowLink`. `limit.TestLimitsHoldBehindALinkThatSplitsTheTree` shows what is left.
