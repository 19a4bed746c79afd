# A crash in a fleet's first seconds held up its feeders for two minutes

CI found it. In `TestAnOTLPSenderIsStillMissedAfterACrash`, an agent that was killed 4.9 s after its first start took no OTLP for the 20 s that the test waits.

For its first 5 s a new fleet cannot tell itself from the seeds of an old one on empty disks. If an epoch closes in that time, the log notes that an unknown process may have run before.
The next process inherits the question. It asked the roster for the last epoch of any predecessor, got the crashed process's own, and could conclude nothing. So it waited the longest time, and OTLP and named writes with it.

The first guess was the 20 s wait for a predecessor's last row. The simulator showed waits of 116 to 120 s: the 20 s were only the test's patience.

The process now asks the roster whether the name is known from before the epoch in which the question arose. If the roster has all names and says no, nobody is awaited. Rows of an earlier process still count against that.

`TestACrashInAFleetsFirstSecondsHoldsUpNoFeeder` tries 32 moments for the start and the crash. Twelve failed before. The fix costs nothing.
