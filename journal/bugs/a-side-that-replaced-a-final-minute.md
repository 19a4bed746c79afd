# One side's answers replaced a final minute

**Found by** an independent test of the core.

**How it showed.** Four nodes took 240 in a minute. A fifth was cut off, took 6,000 and was forgotten, so the minute was final at 240.
When its link returned, the minute read 6,000 for 5 to 25 s, still `final`, with none of the four's writes. That happened in 5 of 5 fleets.

**Cause.** A side's live rows go straight to the history's keepers, while its processes' rows take some beats to be added up.
Each metric came from whichever view had more of it. That assumes that the larger contains the smaller, which is not so for the sides of a cut.

**Fix.** `summary.Sides` decides it. Of two answers that share no node, one counts at most half of the fleet. In a minute with such an answer, live figures may replace a metric of the rows
only if, in some epoch, the widest answer that has the metric counts more nodes than the rows, and more that reported it. Other minutes are chosen as before.

| Rejected, by reading | Why |
| --- | --- |
| Take only the rows once they cover every id | Only slice 0 has the covers. Live answers also hold what a power cut took from a row, and all the writes of a release that made no rows. |
| Use only the side with the most nodes | The forgotten side may be as large as the other. |
| Keep the figure, and say that it is not final | The four nodes' writes would still vanish. |

**Elsewhere.** An hour is rolled up by the same rule. A reader's own answers replace rows only in a part that it marks as open.
A sum that a cut-off side has made may outweigh the others' for a beat, but it does not cover their ids, so the minute is then owed.

**What is left.** Live rows count nodes and do not name them. If the forgotten side has more nodes than the rest, its answers look like those of nodes whose rows are late. They stand in until its rows come, and the minute is owed meanwhile.
By reading, a final minute can still dip for those seconds if its live answers also have input that the rows lack, as after a power cut in that minute, or if a larger side has partly delivered beside a region with no metric in that slice. Neither has been seen.

**Cost.** No format changes. If a smaller side's answers arrive and its rows never do, the minute has the other nodes' writes, where it had the larger of the two sums.

**Tests.** `TestAFinalMinuteKeepsItsWritesWhenBusierForgottenNodesReturn` in `lab/faults` failed for one node. Its other shapes passed before too,
so `TestOneSidesAnswersDoNotReplaceTheRowsOfAnother` in `settle/body` sets the order of arrival itself. Five of its seven cases failed.
