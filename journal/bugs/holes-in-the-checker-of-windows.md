# Two holes in the checker of windows

**Found by** a review.

**How it showed.** A final window could grow by any write that was doubtful, though `amended` stayed the same. And once any disk was lost, a window could wait for any node.

**Fix.** Growth needs as many more amendments, or a node that was written off. A lost disk excuses only the wait for its own node.

**Tests.** `check.TestAFinalWindowThatGrowsWithNoSignIsFound` and `check.TestALostDiskExcusesOnlyTheWaitForItsOwnNode` plant each fault. The stricter rules found nothing in 160 fresh schedules.
