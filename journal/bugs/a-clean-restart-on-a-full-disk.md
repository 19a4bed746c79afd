# A restart on a full disk left later minutes owed

**Found by** an independent check of the promises, which was repeated after the mends. Random power cuts in the simulator had shown the same after a reboot.

**How it showed.** Of five nodes, two had full disks, shortly after a cut had healed. Each stopped cleanly and restarted on its folder. One then reported `name_reused`, and later minutes had `owed` 6. No write was lost or doubled.
That happened in 2 of 3 plays of one schedule, and once in another.

**Cause.** Of 700 simulated plays, 2 showed it. In both, a process had stopped inside the cut, and could tell neither its disk nor a peer. The roster had seen the name run, and the keepers had no row within three minutes of that.
So its successor awaited it, as one that may run elsewhere. We do not know that the first find had the same trigger.

**Fix.** The log's folder has a note of fixed length, which is written in place, so a full disk takes it. While the log fails, it says at each close how far the folder's processes have run, and with which disk numbers. A successor does not await those.
A process that awaits another one writes no such epoch, since the full disk cannot save whom it awaits. An old snapshot has an old note, and still waits.

**What was not done.** The old log's seat shows that its own process has ended. It does not show that the one which the roster saw was that process.

**Cost.** One small synced write at each start. A file system that copies on write may refuse the note, and then `forget` is still needed.

**Tests.** In `faults`: `TestLaterMinutesAreFinalAfterCleanRestartsOnAFullDisk`, `TestAFullDiskIsAwaitedAfterAPowerCutOnlyIfItIsAnOldCopy` and `TestANamesakeIsStillAwaitedAfterARestartOnAFullDisk`.
