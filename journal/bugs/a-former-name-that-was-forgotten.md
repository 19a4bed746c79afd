# A former name that was forgotten too soon

A tester crashed a node, started it under a new name on its folder, and restarted it 3 s later. Every later minute waited for the old name.

**Cause.** The renamed process ends that wait once a majority has counted it, and knew the old name only in memory.

**Fix.** The log has a small stream, `former`, until a minute after the wait was ended. be262857 ignores it.

**Test.** `own.TestTheWaitForAFormerNameIsEndedThoughTheRenamedNodeRestartsFirst`.
