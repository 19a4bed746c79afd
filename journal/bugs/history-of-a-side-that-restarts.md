# The history of a side that restarts

**Found by** a tester, as a lead, and then reproduced in the simulator.

**How it showed.** Three nodes of nine were cut off, and the other six restarted together. After the heal each of those gave the three's `partial` answers for the epochs of the cut, in place of the answers of six that it had given before.

**Cause.** History was only in memory, and is refilled from peers. Nobody outside a side has that side's answers, so for those epochs this is a restart of the whole fleet. The best answer that is left is the other side's, and it states its own count.

We tried fleets of 9 and 40 at 10% loss, five of each, and restarted the larger side in six batches.

| Batches apart | Fleets that lost it, of 10: crashes | Clean stops |
| --- | --: | --: |
| All down at once | 10 | 10 |
| 0.5 s | 10 | 0 |
| 2 s | 1 | 0 |
| 6 s and 15 s | 0 | 0 |

No message can mend that: once the last process that had an answer is gone, no node's memory has those bytes.

**Fix.** An agent writes each final total to a file of its own, and its next process keeps those in trust, as it does a stopping peer's. They are offered to peers at once, and become answers only by the rules of a refill.
So a disk can say nothing that a process which had only been paused would not, and an epoch that no disk has is lacking until most of the fleet has been asked.

| The file is | What happens |
| --- | --- |
| Old | Epochs from over an hour ago are dropped, once peers have confirmed the clock. So are those that lie in the future. |
| A minority's answer | It waits until most of the fleet has been heard, and gives way to a better one. |
| A copy, as of another fleet's folder | It is ignored, since it was made later than it says. An image of the whole disk cannot be told from the disk. |
| Of another name, network, key or epoch length | It is ignored. After a rotation of keys all are written again. |
| Torn by a power loss | Its checksum fails, and only that epoch is missed. |
| Left by a rollback | 78fb152 does not look at it. |
| On a full disk | All are deleted, since saved readings need the room more. |

One file written at the stop would have been simpler, but a crash would lose it, and it would compete with the readings for the stop's time.

**What went wrong on the way.** Stripes and breakdowns are not saved, and a window over totals that had come back searched for each of their records. In a simulated fleet of 30 an hour's window took its whole 12 s, where it had taken none.
A read now gives up on the records from before an epoch in which all may have stopped, once it has sought twelve in vain and found none. That takes about 2.5 s.

A tester found that a rotation whose steps were restarts wrote no file again, since only a change within one process was noticed. A start now writes again each file that names other keys than its own.
The tester also lost everything to a wrong key or epoch length that was pushed to the whole fleet and soon undone, since the first answer deleted the files of no use. Those now stay until they are an hour old.

**Tests.** `TestASidesHistoryOutlivesARestartOfAllOfIt`, those of `lab/faults/saved_history_test.go`, and `TestASuccessorHasTheSavedAnswersButForADamagedOne`.

**Cost.** One small file written and one deleted in each epoch, with no sync. A start reads them all. A restarted node holds its hour in memory even if nobody asks for it.
