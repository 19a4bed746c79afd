# A region had no lowest epoch

**Found by** a tester, on 8 + 4 real agents that all wrote.

**How it showed.** After one node of four had left, a safe window by region was refused with "3 of 4 expected nodes", though no epoch lacked anybody there. A first fix bounded the region's gap by the fleet's, so a gap in any other region still refused it. So did a region's retirement.

**Cause.** The fewest writers of any epoch were divided by the most nodes that any expected. An epoch without the region counted as one in which all its nodes were missing.

**Fix.** `past.Region` has its own lowest coverage of each metric. Its rows already had that, and live answers give it epoch by epoch. Several regions together are no lower than the lowest of them.
A region may be absent from an epoch that counts every expected node.

**Tests.** `faults/window_resized_test.go`, and `render.TestARegionThatChangedSizeIsNotBlamedForAnothersGap`.

**Still open.** Rows do not say in which epochs the fleet expected a region. So one that began or was retired in a window passes only if the whole fleet lacked no writer in it.

**Cost.** A live read by region decodes each epoch's list of regions once more for each series shard. No format changes.
