# Getting a breakdown away from a root that lasts

## The problem

A breakdown is the regions' shares of a total. The old engine drew three roots afresh in each epoch and sent each of
them every share. The same draw chose the holders, so a breakdown was already where it belonged.

The tree has one root and a deputy, which stay for 64 epochs and are the busiest nodes. With the holders' code unchanged,
each of the two sent about 55 KB of replies an epoch at 1,000 nodes, where the fault tests allow 100 KB for everything.
A read just after an answer went to holders that did not have the breakdown yet.

All figures are simulated unless they say otherwise. Bytes are from the real day at 1,000 nodes, with 10% loss.

## What was tried

| design | result |
| --- | --- |
| Both roots offer to all three holders | About 55 KB each. |
| The roots are the holders | Not built. One node would hold 64 epochs in a row, and two deaths would lose them all. |
| The deputy offers to one holder, which gives it to the others. The root does so a second later. | 18 KB on the busiest node. But the root did nearly all of it, and its death lost the breakdown in two epochs of four. |
| The same, and the root first has the deputy copy what it lacks | Shipped. No loss in that test. |
| And pages compressed at DEFLATE's fastest level | Shipped. A page of 13.2 KB becomes 11.1 KB, and the busiest node sends 14.3 and 16.1 KB on two seeds. |
| DEFLATE's default level | Pages were about 4% smaller still. Not worth the time on the node's loop. |

The wrong guess was that the deputy has every share. It mostly has those of the first total, and hardly ever those of a
revision. Two carriers send overlapping parts, and only the root asks for the latecomers apart. So the root now offers each
version to its deputy after 20 ms. That costs 1 to 3 KB for the first revision and about 150 bytes for each later one, since
a reader names the pieces that it has. When the deputy could not put the first total together, the root gives it a whole copy.

A root that is alone in its region has no deputy. It first went straight to the holders, which takes a walk and a copy across
the world, and lost the breakdown when it died with its answer. It now offers to its nearest contact abroad. A death within
those one and a half round trips still loses that epoch's breakdown, and reads of it fail with an error.

A root that takes over and revises has only the shares that it added. It fetches the earlier version and adds them to that.

A stripe has no deputy, and its regions are large. Its root gives one copy to a holder a second after each total that stands.
On the labelled day at 300 nodes and 2,000 series, that is 279 KB of the busiest node's 1,829 KB. A stripe's root also used to keep
the layers as a fourth holder. Over a term it would have come to ping about 190 partners, so it now only makes sure that they have them.

## The courier

On days with faults that design still cost the busiest node 13 to 55 KB an epoch. The root gave a whole copy to a deputy that lacked one share, another to the next in line while the deputy was paused, two more to the deputy when it woke, and one to a holder.

| design | replies of the busiest root or deputy, before parity and retries |
| --- | --- |
| As above | Up to 41 KB on the real day, and 10.5 KB in a mass stall |
| One copy at most: offers lapse, the deputy names the parts in its bag, and pages have no parity | 11 to 13 KB, and 13.7 KB in a stall. The deputy is as busy as the root, and still gave a copy. |
| The root only names the shares, and a courier collects them from the gateways | 1 to 3 KB, but 8 KB in a stall. Regions then come in batches, and the root had added those up. |
| The same, with foreign regions left in the parts that they came in | Shipped. 1 to 3 KB, and 3 to 5 KB in a stall. |

A courier that was drawn afresh for each epoch could not be found by a root that took over and needed the earlier shares. It is now third behind the root in the lot, where that search looks anyway.

A root that died with its answer lost the breakdown in 5 epochs of 192 before, and in none after. One loss on the way there had another cause: the holders had the record, but the reader's last search had begun before that, and waited 3 s for the dead root.
Searches now go on until one has begun 3 s after the first.

## Reads

For half an epoch after the close, a read goes first to the root's site. On the real day at 300 nodes, 54 reads that followed
the answer at once took 140 to 160 ms at the median of each of three seeds, and none failed. The old engine's took 110 to 120 ms,
because a reader could choose the nearest of three roots.

A window asks for many records at once, so link's allowance might have slowed it. It does not: each request's acknowledgement
pays for the next to that peer. `BenchmarkBursts` gives these medians, in seconds, for 80 nodes at 10% loss.

| window | before the allowance | with it |
| --- | --- | --- |
| 5 minutes of one metric | 0.12 | 0.12 |
| 20 minutes of all | 0.87 | 0.90 |
| 5 minutes of one, by region | 0.54 | 0.56 |
| 20 minutes of a headline metric, by region | 0.45 | 0.44 |
| 10 minutes of all, by region | 6.86 | 6.69 |

On 20 real agents with 500 series, the first read of 45 epochs took 41 ms at the median, and 391 ms by region. The last release
took 483 and 1,004 ms. That was one run of each on a busy machine, and other work on windows lies between the two.

## Dating a missing node

A watcher used to know that a node was up only while the total lacked nobody of its region, which in a large region is never.
Gossip did the rest, and was up to 68 s out. Watchers now look the node up in the rolls, and are right to the epoch.
