# An upgrade on empty disks awaited a process that had stopped

**Found by** an independent test of the operator's tools.

Five agents of e10c37fd were replaced one by one, on empty disks. The first reported `name_reused`, and every later minute stayed owed, in 4 fleets of 4.

Its peers' roster did not yet keep a name's last stop, and the old rows have no tenure. So nothing said that the predecessor had ended.
Those rows do mark the epoch of a clean stop, and that now stands for a tenure that has ended. If the same minute also lost input, the mark is ambiguous and the process is awaited as before.

The first fix passed its test and failed on real agents. It looked at a period, and keepers return windows. The test now passes its row through a keeper's arithmetic.

The test is `own.TestAPredecessorOfTheLastReleaseIsAwaitedOnlyIfItDidNotStop`.
