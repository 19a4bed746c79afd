# A clean restart on a full disk left later minutes owed

**Found by** an independent check of the promises, which was repeated after the mends. It is **open**.

**How it shows.** Of five nodes, two had full disks, shortly after a cut had healed. Each stopped cleanly and restarted on its folder. One then reported `name_reused`, and later minutes had `owed` 6. No write was lost or doubled.
That happened in 2 of 3 plays of one schedule, and once in another. One play before the mends held, which is too few to blame them. A plain restart on a full disk held in 3 of 3.

**Cause.** Of 700 simulated plays, 2 showed it. In both, a process had stopped inside the cut, and could tell neither its disk nor a peer. The roster had seen the name run, and the keepers had no row within three minutes of that.
So `lacksPredecessor` has each successor await it. We do not know that the first find had the same trigger.

**Why it is not mended.** The old log has the same seat, which shows that its own process has ended. It does not show that the one which the roster saw was that process, and not one elsewhere that still takes writes.

**Test.** `faults.TestLaterMinutesAreFinalAfterCleanRestartsOnAFullDisk` is expected to fail.
