# An alert had the wrong writers

**Found by** a tester, in [the hold for hung writers](an-alert-ended-when-its-writer-hung.md). An alert that had recovered went on firing, because another metric under its rule's pattern had finished. And a hang still ended an alert: under the shipped rule or any other with a range, beside another service's series of the metric, among 31 metrics, after a node had left, and when one joined.

**The cause.** A rule had one count for all its alerts: the most writers of any epoch in its range, added up over whole metrics. A departure was subtracted from it twice, and a newcomer stood in for the silent writer.

**The fix.** Each selector tallies the writers of the series that it matches, by metric and region (`promquery/writers.go`). An alert takes those of its own labels, and compares the most that it had with the newest epoch's (`Alert.lacks`). Once some are silent, newcomers raise the number that must write.

**Tests.** `promquery.TestASeriesHasTheWritersOfItsOwnMetricRegionAndMatchers`, `promquery.TestANodeThatLeftWithinARulesRangeIsNoSilentWriter`, `state.TestEachAlertOfARuleIsHeldForItsOwnWriters` and three more cases of `state.TestAnAlertOutlastsTheSilenceOfItsWriters`.

**Cost.** A rule with matchers selects its series twice. An alert on readings that are seldom written ends only in an epoch with as many writers as it had, or after the hour. So does one whose matched series end for good. A note has one more flag, which earlier releases pass over.

[A later fix](writers-that-seemed-replaced.md) tells groups apart, and allows for a join in the epoch of a hang.
