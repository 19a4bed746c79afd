# A crash before a stop of the fleet

**Found by** a tester, on real agents.

**How it showed.** One node of nine was killed, and the other eight got SIGTERM. They took 15 s to exit. A script started them 8 s later, and the epoch was lost, which it was not at 78fb152.

**Cause.** [A stop waited for any contact that was unaccounted for](a-stop-that-took-a-cut-for-the-end.md) until 0.6 epochs after the close. That used up most of the time in which saved readings count.

**Fix.** The wait is half an epoch from the stop's start if the fleet is seen to stop: a majority says so, or three contacts have stopped for each that is missed.
A node that leaves waits as before. Saved readings count for over 4 s longer than at 78fb152, so a restart has about as much time as it had there, or more.

One lost refusal had the same effect as a crash, since its sender exited without another word. It is now retried, for as long as a goodbye (`TestALostRefusalDoesNotHoldUpAStopOfTheFleet`).

**What was not chosen.** To wait only if several are missed leaves the bug for two crashes. Not to wait at all loses the readings whenever a lone survivor is away for 2 s.

**What no agent can mend.** In one history the silent node has crashed, and the fleet will be started some seconds after its last exit. In another it is cut off until just after the close, and nobody restarts.
The stopping nodes get the same bytes in both. The first needs them to exit, and the second to stay. Half an epoch serves the short form of each. Past it the readings are on disk, and count if their agents return.

**A survivor that was back after 4 s** missed one node's readings in 4 of 200 draws. That node tried it every 0.8 s by then, lost one try, and gave up at 5 s, though seven peers had found the survivor.
A node that finds one late now refers the others to it: 0 of 500 draws fail. To refer only the peers that it had told who had gone changed nothing (10 of 400), since here nobody had.

**Tests.** `TestACrashBeforeAStopOfTheWholeFleetLeavesEightSecondsToRestart`. `TestALoneSurvivorThatIsBackWithinHalfAnEpochTakesTheReadings` and `TestARegionThatStopsInsideALongCutWaitsForTheHeal` hold the other side.
