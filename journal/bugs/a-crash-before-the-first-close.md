# A crash in a process's first epoch left later minutes owed

**Found by** outside checks of real agents, as two leads: a node that was killed 3 s after its start, and crashes beside clean stops onto empty disks. We do not know that those had just these causes.

**How it showed.** Simulated fleets of 5 to 7 were given up to nine random kills, stops and starts, and then five calm minutes. With kept disks 3 of 300 stayed owed, and with some empty ones 10 of 300. None lacked a write.

| Cause | Fix |
| --- | --- |
| After a long stop, a process was seen by its peers, and killed before it had logged a close. Its successor took that sighting for another process's, and reported `name_reused`. | A process renews [the folder's note](a-clean-restart-on-a-full-disk.md) once the roster has shown that it awaits nobody. |
| The first process on a disk was killed before its first close, so the next did not know from when to cover its id. | It covers it from the epoch in which that one joined. |
| A process stopped before it knew its neighbours, and its disk went. An independent test of the core met that in a fleet's first minute. | A successor on an empty disk covers the ids around it from three epochs before that stop. |

After the first two fixes 0 of 600 stayed owed with kept disks, and 7 of 600 with empty ones. The third mended three of those.

**What is left.** In the other four, a process on an empty disk was killed within half a second of its start. The two that were traced had been seen by a peer and had written nothing, which looks just like a namesake that is cut off.

**Cost.** One more small write at each start. A start on an empty disk may have one more minute added up again.

**Tests.** `TestAProcessThatCrashesInItsFirstEpochLeavesNothingOwed` and `TestANodeThatIsReplacedInAFleetsFirstEpochsLeavesNothingOwed`.
