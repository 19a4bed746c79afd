# A crash after a lost report

**Found by** a tester, on a real agent with scripted senders.

**How it showed.** A cumulative counter on a 10 s timer lost its second report. Four reports later it crashed, 0.9 or 1.6 s after one, and was replaced within half a second. One epoch read 880 or 800 for 1,000 with no flag, for 13 of 18 senders. With no lost report all were flagged.
A model of such restarts showed worse: at an interval of 60 s, whole epochs read 3 for 5,000.

**A wrong guess** was that the gap kept the sender from being known to have a timer, which would give it the wide tolerance. Marking it as timed once any series is steady changed nothing.

**The cause.** A lost report leaves the sender's figures up to an interval further behind. So growth of the old process was still waiting when the new one first reported.
With nothing waiting, the epochs skip the time between the two. With growth waiting they went through it, and took it for time in which nothing grew.

**The fix.** That time is queued as a hole, which flags each epoch that takes some of it. Deltas had that already.

**Tests.** `TestACrashIsMissedThoughTheSenderOnceLostAReport`, and `TestAQuickRestartGivesNoWrongFigure`, which draws intervals, kinds of SDK, lost reports and crashes.

**Cost.** A sender that is behind is also flagged for the time between a clean exit and the next start.
