# The first stripes of short epochs

**Found by** the simulator's random schedules (short 6510090, with series).

**How it showed.** With 1 s epochs and no fault at all, 133 nodes in 27 regions ended two epochs on stripes of 126 and 123. It was first taken for readings that a stop had lost.

**Cause.** An epoch begins for the engine 4 s before its close, and its layout is planned then. So when a total first showed the need for stripes, four more 1 s epochs had begun without any.
Each closed its stripes only after its own total, at 0.5 s, which left half a second to cross the world and none for a retry.

**Fix.** Such a total also gives stripes to the epochs that began with none and have not closed.

**Still open.** Promise 3 broke in 5 of 60 schedules of 1 s epochs with series, where it had in 19 of 150. [The time](../../docs/limits.md#where-answers-come-late) cannot suffice for every fault.

**Test.** `TestTheFirstStripesOfShortEpochsAreWhole`.

**Cost.** None is known.
