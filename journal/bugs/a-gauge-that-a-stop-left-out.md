# An OTLP gauge that a stop left out

**Found by** a tester, and reproduced on two real agents with the JavaScript SDK.

**How it showed.** An agent got SIGTERM half a second into an epoch, before its senders' reports were due. The answer counted the node, and had neither their gauges nor a flag on them. Only `coverage` showed it.

**The cause.** The receiver leaves its flags to promises, which fall due at the close. A stopping node hands its epoch over before that. It flags by itself the counters, and the gauges that have fewer series than in the epoch before, but not a gauge that has none.
The tests' stand-in for the node kept promises across a stop, and so hid it.

**The fix.** At a stop the receiver flags whatever still awaits a report.

Reading the code showed a second way. If the node refuses an epoch's fill, and counts the epoch after all because it joins just before the close, no promise had been made. It is now made at the refusal.

**Tests.** `TestAGaugeThatLacksAReportAtAStopIsFlagged` and `TestAnEpochThatCountsOnlyAfterItsFillIsFlagged`.

**Cost.** None.
