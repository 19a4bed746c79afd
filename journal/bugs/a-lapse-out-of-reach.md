# A stand-in passed for proof that no node had aged out

**Found by** a review, in the simulator.

**How it showed.** A lasting node was cut off, and aged out. Later the history's replicas were cut off too. For a few seconds a minute was final without the first node's awaited writes, in 4 of 12 fleets.

**Cause.** A read of earlier minutes took a missing row for one with no lapse.

**Fix.** If that read has gaps while the replicas may be out of reach, the window stays open.

**Test.** `faults.TestANodeThatHasAgedOutIsAwaitedWhileTheHistoryIsOutOfReach`.

**Cost.** No window is final in that state.
