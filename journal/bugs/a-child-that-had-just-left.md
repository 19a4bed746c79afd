# A child that had just left

**Found by** `bench.TestSchedulesWithShortEpochs`, once other changes had redrawn it: `short` 9.

**How it showed.** With epochs of 1 s, a final answer lacked one living node.

**Cause.** While the fleet started, another region's head had made that node its parent, and told it otherwise 66 ms after the next close. The node had by then listed the children to wait for. It held its own part back for 0.5 s, and a cut had begun meanwhile.

**Fix.** A node no longer waits for a child that has told the epoch before that it has other parents.

**Test.** That schedule, which fails without the fix and passes with it. Any change to the protocol draws it afresh.

**Cost.** None measured.
