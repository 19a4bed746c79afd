# A stop with no taker

In `settling` 4300845 a minute had 104 of 216 writes long after the last fault, and said `owed`. Twelve of 15 nodes stop at 70 s, while two are down and one is cut off.
They exit within 2 to 5 s. The two are back from 80 s, and the twelve from 90 s, on empty disks.

## What survived

We listed every row on every disk at 90 s. The three disks that last had that minute's rows of six processes, and reads had those. Of the other nine, in four regions, they had no row and no sum.
One also had the fleet's live answers, so plain reads had the closed epochs of all 15. Only the four reads by region failed, since a live answer has no breakdown.

So no read missed a copy. The loss is [the manual's](../../docs/limits.md#what-no-design-can-tell): nodes that see the fleet stop rely on their disks. With `Ephemeral` they wait for the two that return, and erase no row that has writes (`TestNodesThatKnowTheirDisksGoEraseNoRows`).

## Why the checker demanded them

It took a write for safe once it had left its node. Schedules lose at most two disks, but a deploy's do not count, since a clean stop passes its rows on. Here it could not.

| Option | Verdict |
| --- | --- |
| Excuse by the schedule alone | It cannot tell who kept a row, so it would excuse rows that survived. |
| Excuse whatever is on no disk | It would excuse a stop that fails to use a taker. |
| Demand both | Chosen |

The simulator notes the last copies on a disk that it empties. The checker excuses them only if their holder stopped with most of the fleet, all others were down or cut off, and the writer's log has gone too.
It does so only in reads by region, which must still say that they are short. A schedule that also erases the live answers still fails.
