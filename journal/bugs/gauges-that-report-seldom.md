# An OTLP gauge that came every six minutes was never held

**Found by** a tester, on real agents.

A gauge keeps its reading until the next is due, which needs its interval, and so two points. A series with one point was forgotten after five minutes.
So each report of a slower sender was its first, and its reading was in one epoch of 36. The others lacked it, mostly with no flag.

The agent now keeps the two times of such a point for an hour, and the next point that follows on gives the interval. Counters never had the fault, since their totals are kept as long.
Until that second point the sender looks like a job that reports once, which is not missed.

That widened an older fault, which a second tester found. A series that came in two reports of a quick gauge, minutes apart, was held for as long again, with no flag.
Now a held reading is flagged once its metric has been reported without it, unless two equal intervals show that it has its own timer.

A third tester found that a crash just after a sender's first report left its gauges out, with no flag. The note for the next process listed only senders that had reported twice, and growth that waited.
It now lists readings that are being held too, so a job's gauges may be missed for five minutes after a crash.

**Tests.** `TestAGaugeIsHeldAtAnyIntervalUpToAnHour`, `TestAGaugeThatWasBeingHeldIsMissedAfterACrash` and `TestAGaugesSeriesThatCameTwiceDoesNotPassForCurrent`.

**Cost.** The times of up to 50,000 series are kept for an hour. A gauge's series that comes irregularly is flagged while it is held.
