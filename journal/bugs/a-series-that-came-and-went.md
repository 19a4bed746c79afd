# A gauge's series that came and went

**Found by** a tester, on real agents with the JavaScript SDK.

**How it showed.** A gauge had one series of 10, and one of 1,000 in every second report. From the sixth report on, every epoch read 1,010 with no flag.

**The cause.** The second series was as steady as one with a slower timer of its own, so it was held until its next point and no longer doubted.

**The fix.** The series of one report are a company. Once one of them has come again, and the gauge has been reported without a series, that one is flagged while it is held. So is a series whose gauge has since come with the same start time under other attributes.
A point with no start time speaks only for its own gauge, since it may be another worker's.

**What failed.** Companies are not saved, so the figure was wrong again for one interval after the agent's restart. They are now rebuilt from the dates. Asking for equal dates missed a sender that dates each point by itself.
The rule on start times flagged for good a report that was split, with dates 60 ms apart. It now asks for a quarter interval (`TestAGaugeWhosePartsAreDatedApartLeavesNoneOut`).

**What stays.** Series that take turns, with nothing in common between their reports, are the same bytes as two workers with a series each. And if several reports come in one epoch, it has the last reading of every series in any of them, as with any gauge.

**Tests.** `TestAGaugesSeriesThatComesAndGoesIsFlaggedWhileItIsLeftOut`, `TestAProcessesGaugeSeriesThatTakeTurnsDoNotAddUp` and `TestWorkersWithGaugeSeriesOfTheirOwnLeaveNoneOut`.

**Cost.** A gauge that is set less often than it is reported, and sent only when set, is flagged in between if it has other series. So is a gauge whose series are on two timers under one start time. With other start times it is flagged only after the agent's restart, until the slower has come.
