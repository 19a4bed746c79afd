# A crash after a lost report

**Found by** a tester, on a real agent with scripted senders. It is open.

**How it showed.** A cumulative counter on a 10 s timer lost its second report. Four reports later it crashed, 0.9 or 1.6 s after one, and was replaced within half a second. One epoch read 880 or 800 for 1,000 with no flag, for 13 of 18 senders. With no lost report all were flagged.

**What failed.** The guess was that the gap kept the sender from being known to have a timer, which would give it the wide tolerance. Marking it as timed once any series is steady changed nothing. The cause is not traced.

**Test.** `TestACrashIsMissedThoughTheSenderOnceLostAReport` is expected to fail.
