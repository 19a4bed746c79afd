# A window's missing regions

**Found by** a tester, on real agents.

**How it showed.** A region was cut off for five of a window's nine epochs, and was back in the last. The window counted 22 of 24, named no missing region, and had `region_counts` that added up to 24.

**The cause.** Only a breakdown looked for each region's lowest epoch. These three fields came from the last epoch's total.

**The fix.** They come from the same rows as the breakdown's.

**Tests.** `TestAWindowNamesTheRegionsThatAnyOfItsEpochsLacks` and `TestARegionsMetricsInAWindowAreOfItsLowestEpoch`.

**Cost.** A window's three fields no longer describe the present, so a region that is back stays named until its absence has left the window.
