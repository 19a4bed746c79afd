# A stop whose goodbye was lost

**Found by** running `TestForgettingACrashedNodeLeavesTheDepartedOnes` on other seeds. It failed on 10 of 100.

**How it showed.** Five nodes of twelve stopped, and a sixth crashed later. `/v1/missing` listed four as `stopped`, and said `truncated`.

**A wrong guess** was that `forget` had dropped the name. It played no part.

**The cause.** The fifth goodbye had reached none of the watchers that were left, so they took that node for silent. Silent nodes passed for stopped only if all the numbers fitted, which the crashed node spoiled.

**The fix.** A silent node is listed as stopped, or as having left, if it was last seen around an epoch whose total has it in the filter of those. The filter must hold no more such nodes than went then, less every later start in the region.

**Test.** `TestANodeWhoseGoodbyeIsLostIsListedAsStopped`. The first test now passes on 100 seeds of 100.

**Cost.** None.
