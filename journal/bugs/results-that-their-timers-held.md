# Results that their timers held

**Found by** `peerstat.TestWindowsOverLongLabelsExhaustNothing`, in CI. The agent that was read took 433 MB, where 400 are allowed. On more cores it took up to 740, and at e316995f 193 to 271.

**Cause.** Shared results are held to 16 MiB. But a read's timer refers to it for 13 s, so a result that had left the list stayed in memory. The faster windows were read, the more stayed: a profiled agent had 1 GB of rows.

**Fix.** A read lets go of its rows when it leaves the list. Five runs on 3 to 6 cores then took 313 to 341 MB. **That is still more than at e316995f,** and the rest is not traced.

Sharing one fetch among reads of the same total was tried first. It gained nothing, and was dropped.

**Test.** `settle.TestAResultThatIsNoLongerSharedIsFreedThoughItsReadIsStillHeld`.
