# A read that the replicas confirm

## The problem

A node learns that it is apart an epoch and a half after a cut. Until then a replica of the history answers from its own copy, and may give an older total as final than the other side has. `faults.TestAFinalMinuteDoesNotShrinkAsACutBegins` shows that.

## What was built

[The patch](confirmed-reads.patch) makes a read final only if most of the top shard's replicas reply to it. A primary that has had that answers by itself for 2 s. Replicas that were passed over in the last two epochs count as silent, so that stand-ins cannot confirm both sides. It needs no new message.

| Cuts of nine nodes in which a final figure fell | Without it | With it |
| --- | --- | --- |
| 270, in one region or three, with its first version | 23 | 3 |
| The first 81 of that test, with the patch as it is | Not counted | 1 |

Those three came at once, within a second of the newer figure, and one before the cut. That fits the result that a node shares among its readers for 2 s. The last one came 9.4 s into the cut, and was not traced.
The first version kept the last node of a fleet from giving any final window, so the patch leaves out replicas that the roster knows to be away.

## Why it is not used

It narrows the fault and does not close it. And unless another came in the last 2 s, each read takes a further round trip to four replicas in each metric shard.

| Other option, none built | Why not |
| --- | --- |
| The reader asks most of the fleet | It does not scale, and a sample errs near an even split. |
| A minute is open for a while after each dated write | Under steady late writes it would never be final. |
| No read is final for 15 s after a primary has gone | By reasoning, that is half of the time at 2% of crashes in each epoch. |

## What would close it

1. The replicas of a shard must be a numbered set, which changes only when most of the old set agree. Today each node picks them from its own contacts.
2. A sum is final only once most of that set have it. That needs a flag for each row of a reply, or one open minute would keep all of a read's steps open.
3. A read that most of the set has not confirmed since it began is not final, and such a result is not shared.

The flag can be a trailing field of format 5. Older agents would go on giving unconfirmed finals.

## A second attempt: new dated writes keep their time open

[This patch](confirmed-reads-lease.patch) of four lines needs no round trip. A new sum of dated writes is not final for two epochs, by when a side that lacks it knows that it is apart.
We ran the first 81 cuts of that test, and then read one minute each second on a healthy fleet of nine, while writes were dated to it.

| | Without it | With it |
| --- | --- | --- |
| Cuts in which a final figure fell | 4 | 0 |
| Final reads of 180, with a dated write each 60 s | 175 | 117 |
| With one each 20 s | 155 | 11 |
| With one each 10 s | 134 | 0 |

**Decision.** Neither is used. The second closes the fault in those cuts, but a trickle of late events would keep yesterday open for six days on a healthy fleet, and the manual says that dated writes hold up no window.
The stale figure lacks only dated writes of the last seconds, which a final window may lack on any node, and its lower `amended` tells it from the newer one. It has every awaited write.
To give the older figure as final until the lease ends would avoid both faults, but every replica would need two versions of each dated sum, hour and day.
