# The history of a side that restarts

**Found by** a tester, as a lead, and then reproduced in the simulator.

**How it showed.** Three nodes of nine were cut off, and the other six restarted together. After the heal each of those gave the three's `partial` answers for the epochs of the cut, in place of the answers of six that it had given before.

**Cause.** History is only in memory, and is refilled from peers. Nobody outside a side has that side's answers, so for those epochs this is a restart of the whole fleet. The best answer that is left is the other side's, and it states its own count.

We tried fleets of 9 and 40 at 10% loss, five of each, and restarted the larger side in six batches.

| Batches apart | Fleets that lost it, of 10: crashes | Clean stops |
| --- | --: | --: |
| All down at once | 10 | 10 |
| 0.5 s | 10 | 0 |
| 2 s | 1 | 0 |
| 6 s and 15 s | 0 | 0 |

**Not fixed.** No message can mend it: once the last process that had an answer is gone, no node's memory or disk has those bytes. To withhold the other side's answer would not bring them back, and would lose the epochs of a fleet that split into minorities alone.
The only cure is to write each answer to disk, up to 16 MiB a node, which we have not tried. It needs a new file, and rules for old, copied and misdated disks that must never give a wrong answer.

**Tests.** `TestASidesHistoryOutlivesItsRollingRestartInsideACut`. `TestASidesHistoryOutlivesARestartOfAllOfIt` is expected to fail.
