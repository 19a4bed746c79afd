# A stop on a slow disk

**Found by** `TestAScaleInLosesNoReadingAndEndsConverged`, which failed once while the disk stalled. Its output was not kept.

**How it showed.** We ran it under `strace -f -e inject=fsync,fdatasync:delay_enter=DELAY`, with delays from 0.3 to 8 s. It then failed because a stop took over 3 s.
In a copy of the test that waits longer, the stopped nodes' epoch was exact in all of over 100 runs. **No reading was lost.**

**Cause.** A stop waits until its takers have its rows on disk, which is meant. But each of its requests made the taker sync again, whenever later rows had come meanwhile, and the other requests queued behind that.

**Fix.** A save returns as soon as another's sync has covered its changes.

| Each sync takes | Longest stop before | After |
| --- | --- | --- |
| 0.3 s | 4.2 to 5.1 s | 4.1 to 4.5 s |
| 1 s | 14.5 to 18.5 s, four runs | 6.7 to 7.1 s, three runs |

**What was not kept.** To leave the rows in the journal at the exit gave about 3 s at 0.3 s. It only moves those syncs to the next process, which may be a taker by then.

**A second failure** showed in 3 of 20 such runs: a stopped node stayed expected. It fits the roster's bug of that time, in which a node that started just after a close announced no stop. With that mended it showed in none of 68.

**What is left.** The test still fails if syncs take 0.3 s throughout. The limit of 3 s holds for healthy disks.

**Test.** `TestASaveThatAnotherHasServedWritesNothing`.
