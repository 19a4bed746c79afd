# An observable counter's first delta landed in one epoch

**Found by** a tester, on real agents with the JavaScript SDK and deltas.

That SDK gives an observable counter's first point a start time equal to its time. The agent took it for a plain write: one epoch read 5,993 for 1,000, five had nothing, and none was flagged.

In OpenTelemetry such a point has an unknown start. It still counts at once, but now flags its metric until the sender's next report is due.
Spreading it over the interval would not do, since the callback may observe a total that is much older. Nor would flagging it only beside points that show a slow timer, since it may be the only one.

The same SDK starts an ordinary series at its first measurement, which may come in the millisecond of the report. So a value of 1 is not doubted. Nor is a histogram, which no instrument observes.

A second tester found that a handler which adds and flushes at once was now incomplete for good. So the doubt ends once the sender has reported the metric at least once an epoch for over an epoch.
Two reports would not do: they may be the first of two workers. A value too large to be believed of a new series is always doubted.

Go's SDK sends an observed total as its first delta too, but under the process's start time. A run with that SDK read 5,000,001,000 for 1,000 with no flag. A process's first delta of a sum is now flagged if it is over 100,000 a second.
A lower limit would flag every run of an ordinary batch job. A sender of more than that, such as of bytes, is flagged for its first interval.

**Tests.** `TestAnOldTotalInAProcessesFirstDeltaIsFlagged`, `TestAHandlerThatFlushesAtOnceIsSoonWhole`, `TestADeltaOfUnknownStartIsFlaggedUntilTheNextReport` and `TestASingleEventOfUnknownStartIsNotFlagged`.

**Cost.** A job or a script that dates its deltas so, and reports less than once an epoch, is now incomplete for a minute after each. It should send no start time.
