# Windows waited for a node of a region that had been forgotten

**Found by** a tester, on real agents.

**How it showed.** One of a site's two nodes crashed and aged out. Then the other crashed. `forget --region` succeeded, but no later minute turned final.

**Cause.** The order covers the region's ids. A lasting node that has aged out is awaited by a claim on its name, which only a write-off of that name pays.

**Fix.** The order reads which of the region's names keep windows open, and writes those off. The history lists 32 at a time, so a site with more needs the order again.

**Test.** `faults.TestForgettingARegionEndsTheWaitForItsNodesThatHaveAgedOut`.

**Cost.** One more read for each such order.
