# A foreign disk that nobody saw

**Found by** a tester, on real agents.

**How it showed.** An agent that was started on another fleet's disk listed no problem 3 s later.

**The cause.** It had logged `state_foreign`, and ended the problem at its first save, 2 s after the start. No scrape and no operator would see that.

**The fix.** The problem is listed until the first save after two minutes. That is less than the five after which `PeerstatAgentProblem` fires, since nothing is left to mend.

**Test.** `TestAnotherNodesDiskIsStillReportedOnceItHasBeenReplaced`.

**Cost.** None.
