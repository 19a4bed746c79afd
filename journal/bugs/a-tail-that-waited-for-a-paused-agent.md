# A recorder's tail went to the next minute after a pause

**Found by** a tester, after [the first fix](readings-that-slipped-into-the-next-minute.md). 1,000 orders were recorded 150 ms before a minute's end, while the agent was paused for a second. The final minute had none, and the next had all.

**Cause.** A tail that missed its epoch went to the next, however late it was.

**Fix.** Over 250 ms after the close it is written at its own date, as any late batch is.

**Cost.** Such a tail reaches windows, and no epoch's live answer. Its own epoch's lacks up to 250 ms of readings with no flag, as it did before.

## Undone

A second tester showed that the dated tail then reached no live answer and no `peerstat_fleet_total`, with no flag: 1 order of 1,001. Before, the next epoch had them. A total that is short for good is worse than readings a quarter of a second late, so the change is reverted.
A fix must count the tail in the next live answer and in its own minute, or flag both.

## The second fix

A tail goes to the next epoch only if that is of the same minute. Otherwise it is written at its own date with `late`, as a log's late lines are. So its minute has it, and so do the open epoch's `late` and the fleet's totals. No time limit is left: with one, a shorter pause would still move it.

**Test.** `recorder.TestATailThatMissesItsCloseCountsInItsMinuteAndInALiveAnswer`. It replaces the test that demanded the next epoch, and demands some live answer in every case.

**Cost.** A tail that misses a minute's end makes its agent sync its disk. Until the minute has settled, a live answer or a short window has it only in `late`, which has no sets. Readings of a close's last 6 ms, or 250 ms if the program itself is held up, still count in the next minute.
