# A stream held up by a missed epoch

**Found by** `TestOnRealProcesses`, which failed in 2 of 160 runs on a busy machine.

**How it showed.** A process "changed its answer" up to a second after the deadline of its first epoch. The first guesses were a node that had joined late and fetched the answer, and a slow reader. Both were wrong. The record showed streams that were silent for two to three seconds, and then sent several events at once.

**The cause.** At the deadline of the epoch in which it started, a process has no answer, so each stream tried to fetch one, for up to 3 s. It did so in the loop that reads the feed. In a new fleet nobody has that answer, and the fetch took most of its time. A revision of the next epoch waited behind it, and with 2 s epochs came after its deadline. The same held after a pause.

**The fix.** Missed epochs are fetched beside the feed, and no live answer waits for them. A fetched page is dropped if the feed has told that epoch meanwhile. Keeping the order for a shorter time was considered, but any wait can carry a late revision past its deadline.

**Tests.** `TestNoAnswerOnAStreamWaitsForTheFetchOfAMissedEpoch`. The first three epochs of `TestOnRealProcesses`, ten runs at a time on three cores, failed in 7 of about 190 runs before and in none of 200 after.

**Cost.** After a pause, a missed epoch's event may follow a newer one's. Events of neighbouring epochs already came in either order.
