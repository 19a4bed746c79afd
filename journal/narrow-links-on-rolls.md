# Narrow links on rolls

Every figure is simulated. The case is 100 nodes in 40 regions with 216 metrics, on links of 2 Mbit/s. A node's summary is 25 KB and the total 57 KB.
The root must take in about 1.2 MB, which is 5 s of its link, and the deadline is 15 s after the close.

## The problem

With two parents a node sent 320 KB an epoch on unlimited links, and the root gave the total to some 30 peers. At 2 Mbit/s a node sent 1,317 KB,
and the best total counted 4 nodes. A log of every offer and total showed why: the tops of regions gave up waiting, made totals of their own,
and traded them over bridges.

## What was tried

Each row adds to those above it. Four to eight seeds were run for each, and 32 for the row on a changed shape.

| Change | KB a node | Outcome |
| --- | --: | --- |
| None | 1,317 | Totals of 4 nodes |
| Over 16 KB: one parent, cells of 6, stride 2, longer waits, and no total while offers arrive | 1,210 to 1,330 | Totals of 5 to 20 |
| Nobody does the root's work, or searches, so soon | 75 to 128 | No collapse, but the total often stays on the root |
| The headline goes ahead of other bulk, and rates ignore queues on the way back | 98 to 142 | Still short. The second half was dropped |
| Fixed windows in place of rates | 122 to 137 | One epoch of eight is whole |
| Symbols that were passed leave the window; oldest message first; the children with most to pass on first | 123 to 139 | Seven of eight, at 11.5 to 14.8 s |
| Gateways pass other regions' parts on as they come | 119 to 130 | All, at 11.4 to 13.8 s |
| A tree that has just changed shape does not wait for its old children | 116 to 141 | 30 of 32 seeds. Two met a new lot |
| A round keeps its parents when the lot changes, and rolls go whole | | The fault test passes on seeds 1 to 28 |
| A root that lacks any usual node waits for a lull | 129 | 30 epochs of 30 on one seed, from 29 |

Five, six or three regions to a gateway, in place of seven, were tried too. They spare a node that two groups have drawn, but load the root,
and make the first large epoch worse because the gateways change. Seven stayed.

## Wrong guesses

- We expected that sending less would be enough. The lean tree more than halved the bytes on wide links, and changed nothing on narrow ones.
- We trusted the pacer's rates. On the root they fell to their floor of 16 KB/s, because its acknowledgements waited behind incoming offers, and its
  children's did because theirs waited behind the breakdown that the root was seeding.
- Symbols in flight are settled only after half the queueing delay, which turned a small window into stop-and-wait.
- Rolls written against the last epoch's look free. But that total arrives after the next close here, so the two ends had different bases, and 470 KB of figures went again.
- Narrowness was first judged against the path's least round trip, which a merely slow peer would also exceed. It is now the growth within one message.

## What it costs

A headline of up to 16 KB is sent as before: the bad day with 16 gauges and 64 counters, and the real day, gave the same waits and bytes at 1,000 nodes.

A large one has one parent on wide links too, and links are taken to be narrow for its first three epochs. On the bad day with 300 nodes and 216 metrics:

| Measured epochs | p99 before | p99 after | KB before | KB after |
| --- | --: | --: | --: | --: |
| From the third large one | 1.5 s | 2.3 s | 364 | 252 |
| From the fifth, on another seed | 2.2 s | 1.9 s | 392 | 225 |

Those runs were made before the last row above. That row and other changes to the engine took a bad day of 100 nodes on unlimited links from 2.0 to 2.6 s.

We did not make the shape depend on the links' width alone. A lean tree removes the queue that shows it, so we expect that it would swing between the two.

## What still fails

At 2 Mbit/s the links have no time to spare. On the bad day, three epochs of ten were not whole by the deadline. The one that we looked at left out connected nodes. At 10 Mbit/s five of five were whole.
In the first large epoch, or the one after it, a few nodes may have no answer by the deadline.
