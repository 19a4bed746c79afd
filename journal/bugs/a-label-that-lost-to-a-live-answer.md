# A label lacked writes that had survived

**Found by** the check that opened this round. Both checkers had an excuse for it.

**How it showed.** A disk was lost after an answer had counted it, and before its row had left. Another node had dated writes in that minute. The minute had 5,000 of 6,000, and whichever view lost gave nothing to any label.

**Cause.** Each metric came whole from the larger of the two views, for fear of counting a folded series twice.

**Fix.** If neither view has folded the metric, each series comes from the one that has more of it, and a set has the members of both. The excuses are gone.

**Our first fix counted writes twice,** with no fault, as an independent test on real agents found: 2,001 for 1,001, and a final 12 for 6. A read of some labels dropped the others only where series then merged. So one view had `{code=200}` and the other `{}` for the same write.
We had thought of that, and wrongly taken both views to be coarsened alike. No random schedule asked for only some labels, and the simulator kept only the last series of each process. Series are now compared only if all of them have the same names of labels, which no way of dropping labels can get round, and coarsening always drops them.
Each view has a reading at most once. With the same names and no fold, it is in the same series of both. Each series is taken from one view, so no reading is taken twice.
`summary.TestNoReadingCountsTwiceHoweverTheViewsAreCoarsened` and `faults.TestAReadOfSomeLabelsCountsNoWriteTwice` show it.
So does `bench.TestSettlingSchedulesWithReadsOfSomeLabels`: with the first fix put back, two of its four schedules fail, as with 498 of 322 writes. With the second, 150 more on seeds from 7100000 all passed.

**Rejected.** Rows could carry their dated writes apart, to be added to the live answers. But a lost row takes its feeders' positions along. A follower then sends the very lines that the answer counted again, as dated writes, and the sum would have them twice where the larger view is exact.
Nor would it help with the epoch of a crash, since no node knows whether an answer has that.

**Tests.** `faults.TestAMinuteKeepsTheLabelsOfBothViews`, and `fuller_test.go` in `summary`.

**Cost.** One pass over both views' series for each minute that is read. A read of a few labels may compare series after adding some up, so such a minute's total can depend on `by`. It is `owed`.

**Still open.** One series that has both kinds of write gets only the larger sum, and so does a metric that has folded or has mixed names of labels. `faults.TestAMinuteKeepsWhatAnAnswerCountedThoughItsRowIsLost` is expected to fail.
