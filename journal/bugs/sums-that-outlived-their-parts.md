# Sums that outlived their parts

**Found by** the check that opened this round, on real agents, and before that [from reading the code](keepers-that-relied-on-each-other.md).

**How it showed.** The three nodes of a site crashed and came back on empty disks. A write that was then dated to an earlier minute never counted: 48 of 1,048, `converged` and `final`.
With a hundred such writes, a final minute fell from 15,048 to 10,130.

**Cause.** All three keepers of a process's rows were in its region, while the region's sums had five keepers elsewhere. The site made its sum again from the late writes alone.
Only weights were compared. One write was too light, and was ignored. A hundred were heavy enough to replace the whole sum.

**Fix.** There are two rules. [The options](../where-a-sites-rows-are-kept.md) have their own page.

1. A region of up to 64 nodes has one of those three keepers in another region, so the parts come back.
2. A process's own minute weighs at least 2^24, and a late write 1. A sum that lacks any process's minute cannot replace one that has them all.

**Wrong guess.** We expected the first rule to be enough. But the site's shelves are refilled one by one, and for a beat or two a heavy late row still displaced the whole sum. A test that read every 2.5 s showed that.

**Tests.** `settle.TestALateRowCountsAfterItsRegionHasLostAllItsDisks`, which was expected to fail before, `settle.TestLateWritesDisplaceNothingWhileARegionIsRefilled` and `own.TestLateWritesDoNotOutweighAnIdleEpoch`.
Both cases now hold on real agents.

**Cost.** A small region's rows cross to one other region in every epoch. Each weight takes three more bytes. With 100 simulated nodes, settlement then took 1,035 bytes a node and epoch, past its ceiling of 1,000.

**Still open.** If every keeper of some rows loses its disk, later writes to those minutes of that region are left out, and for a dated write nothing says so. In a region of over 64 nodes, those keepers are still all in the region.
Late writes can then also displace other late writes. `settle.TestALateRowCountsAfterEveryCopyOfItsRegionsRowsIsLost` is expected to fail.
