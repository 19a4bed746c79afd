# An observable counter's first delta landed in one epoch

**Found by** a tester, on real agents with the JavaScript SDK and deltas.

That SDK gives an observable counter's first point a start time equal to its time. The agent took it for a plain write: one epoch read 5,993 for 1,000, five had nothing, and none was flagged.

In OpenTelemetry such a point has an unknown start. It still counts at once, but now flags its metric until the sender's next report is due.
Spreading it over the interval would not do, since the callback may observe a total that is much older. Nor would flagging it only beside points that show a slow timer, since it may be the only one.

The same SDK starts an ordinary series at its first measurement, which may come in the millisecond of the report. So a value of 1 is not doubted. Nor is a histogram, which no instrument observes.

**Tests.** `TestADeltaOfUnknownStartIsFlaggedUntilTheNextReport` and `TestASingleEventOfUnknownStartIsNotFlagged`.

**Cost.** A script that dates its deltas so is now incomplete for a minute after each. It should send no start time.
