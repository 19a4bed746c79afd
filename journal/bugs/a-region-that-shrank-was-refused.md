# A region that shrank was refused

**Found by** a tester, in [the judgement of each region](a-region-that-was-down-passed-for-empty.md). One of a region's four nodes left cleanly, and a safe window by region was refused for "3 of 4 expected nodes". No epoch lacked anybody.

**The cause.** A region's fewest writers in any epoch were divided by its most expected nodes in any epoch.

**The fix.** A region lacked no more writers than the fleet did, whose lowest epoch is known. That bounds the divisor (`expectation.within`), for the verdict, for `match` on regions, and for the coverage that is shown.

**Test.** `render.TestARegionThatChangedSizeLacksNoMoreThanTheFleetDid`.

**Still open.** A region that changed size is charged with what other regions lacked, and one that began or was retired in the window is partial.
