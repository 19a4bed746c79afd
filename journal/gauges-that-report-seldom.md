# An OTLP gauge that came every six minutes was never held

**Found by** a tester, on real agents.

A gauge keeps its reading until the next is due, which needs its interval, and so two points. A series with one point was forgotten after five minutes.
So each report of a slower sender was its first, and its reading was in one epoch of 36. The others lacked it, mostly with no flag.

The agent now keeps the two times of such a point for an hour, and the next point that follows on gives the interval. Counters never had the fault, since their totals are kept as long.
Until that second point the sender looks like a job that reports once, which is not missed.

**Test.** `TestAGaugeIsHeldAtAnyIntervalUpToAnHour`.
