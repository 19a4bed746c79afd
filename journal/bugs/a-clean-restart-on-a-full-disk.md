# A clean restart on a full disk left later minutes owed

**Found by** an independent check of the promises, which was repeated after the mends. It is **open**. Its trigger is not isolated, so it has no test.

**How it shows.** Of five nodes, two had full disks, shortly after a cut had healed. Each stopped cleanly and restarted on its folder. One then reported `name_reused`, and later minutes had `owed` 6. No write was lost or doubled.
That happened in 2 of 3 plays of one schedule, and once in another. One play before the mends held, which is too few to blame them. A plain restart on a full disk held in 3 of 3.

**Cause,** in part. `lacksPredecessor` has the node await its own earlier process. We do not know why.
