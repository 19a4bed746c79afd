# One worker's first error made another's gauges vanish

**Found by** a tester, on real agents with two workers on the JavaScript SDK, whose default resource has no id. Their up-down counters read 7 for 14 for a minute, with no flag. Counters with changing labels were wrong too.

That SDK starts each series at its first measurement. The agent took a series that begins after another's last point for a sign of a restart, and so ended all the resource's older series.
A model of such workers, with random intervals, routes and restarts, had a wrong unflagged figure in 15 of 150 schedules, and showed five more causes.

| Fault | Rule now |
| --- | --- |
| A first use ended the other workers' series, or took one over. | A report in which any series keeps its start time is no new process's. Among several workers, only a series whose next report is due can be taken over or ended. |
| The series of a restarted process's first report had different spans, so that epochs were up to 55% too high. One process was enough. | They all begin with the earliest of them. |
| A first use passed for an old total under a moved start time or other attributes, and its growth was lost, flagged. | It is compared with the sender's interval, and only with its own worker's series. |
| A delta that began just after another worker's report was paced as that worker's. | Among several workers it begins with its report, unless it follows on exactly. |
| A total that is dated anew in each report passed for a new job each time, and counted whole: 4,350 for 290. | Beside a series that goes on, only its rise counts. |

None of 2,000 such schedules had a wrong figure after that. With cumulative sums and no restarts, flagged epochs fell from about 1 in 10 to 1 in 250.

Real workers then still read 667 and 1,430 for 1,000: that SDK's times are whole milliseconds, and two workers often began a series in the same one, which the model did not.
A point that comes out of turn, or that fits several series, now waits for the rest of its request. The other points show which process's report it is in, and which reports were other processes'.
The next real run was wrong in the workers' first reports, which the model had not judged. A gauge with no start time had made the sender's interval seem half a second, and deltas were matched before the resource was known to be shared.
A last report, which is all out of turn, may not show that, and is then flagged. A process that has been heard before is also no longer suspected of having moved from another resource with the same start time.

A tester also saw 1,276 for 1,000 when a process exited soon after its first report. A series that was new in the last one was spread over the process's whole life.
It may as well have been in a lost part of the first, so it is flagged (`TestASeriesThatIsNewInAnEarlyLastReportGivesNoWrongFigure`).

A second tester found three faults in restarts, of which these rules had caused the first two.

- A process that came back with a shorter interval counted beside its predecessor, which was not yet due: 14 for 7, with no flag. A report that may be a new process's first now flags the older series' metrics until they are due (`TestAProcessThatReturnsWithAShorterIntervalIsNotCountedBesideItself`).
- A worker's old total that came back with a new start passed for another worker's, and counted again. An overdue series no longer passes for a running worker's (`TestAWorkersOldTotalThatReturnsWithANewStartGivesOnlyItsRise`).
- A series that began late, followed by an early last report, made the sender's interval seem a third as long. The next process's first report then read 3,000 for 1,000. A first span no longer shortens the interval (`TestASeriesThatBeganLateShortensNoSpanOfTheNextProcess`).

Two of 5,000 schedules were still short with no flag after that. [Workers that come and go](workers-that-come-and-go.md) has their cause.

**Tests.** `TestSeriesThatStartAtTheirFirstUseGiveNoWrongFigure`, `TestAWorkersFirstErrorEndsNoSeriesOfAnother` and `TestATotalThatIsDatedAnewPassesForNoOtherWorkers`.

**Cost.** If one of several workers is replaced by a process that reports before the old one was due, the old one's series are missed, and so flagged, until they are given up.
