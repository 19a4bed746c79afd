# A rule's rate was half the truth on a calm fleet

**Found by** an independent test of the alerts, on three agents with no fault. e10c37fd did it too.

**How it showed.** A counter had 5,000 series. `sum by (region) (rate(...[5m]))` was 500,000 in a query, and 230,000 to 320,000 in a rule, for good. A rule on low traffic paged, one on high traffic never did, and `status` showed nothing.

**The cause.** A node keeps 3 MB of breakdowns, which was 16 epochs here. Rules read only live answers, left out the epochs that had gone, and divided by the whole range. The note that said so only kept firing alerts from ending.

**The fix.** If a rule's query lacks figures and its node is with the majority, the query is made again on the settled view. The first result stands if that lacks figures too, or takes over 6 s.
We first meant to fetch only the minutes that were lacking. But live answers have late growth where it came and rows at its own time, so a mix could count it twice.

**What it cost.** Such a rule is evaluated twice in each epoch. Its range may then begin inside a minute, whose growth is spread evenly.

**Test.** `promquery.TestARuleReadsTheSettledViewWhereOldEpochsAreNoLongerHeld`.
