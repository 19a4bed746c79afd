# StatsD lines that were dropped with no flag

**Found by** a tester, on real agents.

## How it showed

An agent was paused for 1.5 s across a close, and the first StatsD lines of its life came meanwhile. They were dropped as `late`, and the answer gave 6 for 1,006, `converged` and with no flag.

## The cause

A late line's epoch has closed, so only a promise that was broken at that close can flag it. The listener made none before its first datagram, or after five quiet minutes, to save a timer.
Reading the code showed a second gap: the last promise, made 240 ms before a close, lasts across it, and yet a line that came after it could be dropped.

## The fix

The listener always promises. A line is late only if the epoch that was open 250 ms after its arrival has closed, which is exactly when that promise is broken.

The earlier start of the loop made `TestAGaugeThatMayHaveLostChangesMustBeSetAgain` fail, with 19 for 501. The kernel's count of discards had been read before the older datagrams that still waited in the socket, and those made the gauge known again.
A timer after a pause could do the same. Gauges are now forgotten at the place in the stream where the loss was.

`TestAListenerThatHasHeardNothingPromisesAllTheSame` and `TestALineFromJustBeforeACloseIsKeptThroughAPause` show the bugs.

## The cost

An agent with `--statsd` wakes before every close. If it is held up across one, that epoch is `incomplete` even if no line came.
