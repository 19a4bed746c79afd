# Two keepers that had left

**Found by** `settling` 4302392, one of 3,000 random schedules. Two minutes after the last fault one node found no keeper, and another fell back on its live answers and said `owed`.

**Cause.** We blamed the schedule's mass restart, which had no part. A trace of the search showed two nodes that had left, and were still among the contacts.
The read needed a slice that had no rows in its span. While every keeper that replies has nothing, a silent one may have the only rows, so the search waits 5 s for it.
Only then did it ask the stand-in, which was the other node that had left. The search ends after 8 s.

**Fix.** Stand-ins are asked as soon as a keeper is slow, so their silences overlap. The wait for the silent keeper stays: without it, a read could call a stretch empty that is not.
A longer search would only have moved the limit to three nodes.

`TestAnEmptyShelfIsReadThoughAKeeperAndItsStandInsHaveGone` scripts it with four nodes gone, since other changes redraw the schedule.
