# The mass stall, and who is told which rolls

Every figure here is simulated, with `--cost 100us --batch`, and each is one run.
Most are from a *light* build, whose nodes start with full contact tables and have no settlement. It takes about half the CPU.

## The problem

When a third of 100,000 nodes stalled for 3 s, the epoch ended short and the busiest node sent 34 MB. At 25,000 nodes it sent 4.8 MB, of which 81% was rolls.
The aim was to count all of 200,000, with 2 MB. **Neither is confirmed.** The [last run at 100,000](#at-100000-nodes) counted all, with 2.2 MB.

## The roofline

| A roll of 40,000 nodes | Least bits a node | As written | For 200,000 nodes |
| --- | --: | --: | --: |
| 2.5% are absent, and 2% idle | 0.31 | 0.48 | 12 KB |
| A third is absent | 0.92 | 1.07 | 27 KB |
| The reader has no earlier roll | 49.2 | 50.5 | 1.3 MB, or 0.1 s at 100 Mbit/s |

Three totals of 1.2 KB to 25 children add 90 KB. So a root with a base needs about 0.2 MB, and one without takes in 1.3 MB once.

## The options

| Option | Verdict |
| --- | --- |
| The top has only names, and a block's carrier offers "these nodes turn A into B". | Not built. If that carrier dies, nobody knows who is in A, and about 30 carriers die around each close of the real day at 200,000. The block's part would have to be replaced and not added to, which is another engine. Sums of several blocks would still overlap. |
| Nodes go by their places in the last roll. | Not built. Two processes of one name could then have different keys, and both be counted. |
| Keys are cut to their shortest unique prefix. | Not built. A newcomer can hide behind a neighbour, and take itself for counted. |
| **The top holds every key, but a roll goes down only where its nodes came from.** | This ships. A log of the large messages showed that the keys going up were cheap. The bytes were whole rolls told to stand-ins that had no use for them. |

The two functions that guard exactly-once did not change. A node's scope, the guessing among its last seven offers, and two special rules are gone.

## What each step gave

Light build, 25,000 nodes in 14 regions, seed 101. Each row adds to the one before.

| Change | Totals | The last is made at | Mean | Busiest |
| --- | --: | --: | --: | --: |
| A peer is told the blocks of which it offered nodes, as pieces of its own parts. Stand-ins pass other nodes' rolls on unread. A roster's report goes to a peer once. | 6 | 6.1 s | | |
| The root asks for nodes apart while it gathers. | 7 | 6.2 s | 19.7 KB | 0.53 MB |
| **The reply has the asked nodes alone.** | 3 | 4.6 s | 14.6 KB | 0.44 MB |
| In a crowd, latecomers go to the standby one poll later. Dropped. | 4 | 4.8 s | 15.8 KB | 0.44 MB |

The third row mends a livelock. A child added the asked nodes to whatever had come since. One newer node that had also come by another way spoiled the sum, so a gateway asked for the same 900 nodes every 160 ms.
The second row gained nothing by itself, and the third was not tried without it.

Before stand-ins passed rolls on unread, two runs in 40 regions had 1.4 and 3.3 MB. A few stray nodes made a gateway that had offered 10,000 keys need 20,000.
Reports had ridden on every offer, at 7.6 KB each in a fleet of 100,000.

## When the root stalls too

At 100,000 nodes, on seed 9423, the total still lacked 12,600 nodes at 5.4 s, when the run was stopped. The log showed causes that have nothing to do with how rolls are written.

| Cause | Change |
| --- | --- |
| The root woke at 1.6 s and made a total of itself. That went through its stand-in to the whole fleet, which began to search. | A minority's total waits 1 s after a pause, as after the close. |
| The stand-in got the next total from its own child, and so offered that child everything. | A bridge that is the maker comes before the one that brought the total. |
| Stalled peers looked like slow links, so nodes relayed every key to each other, at 600 KB a time. | **Open.** No relays in a fleet of over 10,000 nodes was tried, and undone: it weakens promise 3 on chains of slow links. |

Keeping the stand-in's parts from the woken root was worse: the root made three small totals, and the stand-in none.

These runs are of 16,000 nodes in 16 regions, with the root's stall scripted. On seed 1405 its deputy stalls too. **All had relays turned off,** so what ships may do worse.

| Change | Seed 1102: totals, lag, busiest | Seed 1405 |
| --- | --- | --- |
| Those three | 4; the rest was not kept | 5, 2.6 s, 1.31 MB |
| A parent is told large rolls once for each total. A standby is asked about blocks that only it was offered. | 6, 2.3 s, 1.46 MB | 6, 3.1 s, 1.27 MB |
| A repeated request leaves out nodes that have come. A deputy is told no whole rolls. | 4, 1.6 s, 1.06 MB | 3, 1.4 s, 0.91 MB |

On two other seeds the middle row took 1.19 and 1.06 MB to 0.89 and 1.02.

## Wrong guesses

- **That the top's keys were the cost, and that names would end the overlap.** The cost was on the way down, and the overlap was two livelocks.
- **That a small fleet would show what 100,000 do.** At 4,000 nodes, with the root stalled, six of seven seeds came out nearly the same with and without the mends to bridges and relays.

## At 100,000 nodes

This is the full build with its relays, shortly after e10c37fd, on seed 9423. It took 69 minutes of CPU and 58 GB.

| Counted | Totals | First | Lag | Mean | Busiest |
| --- | --: | --: | --: | --: | --: |
| All | 7 | 4.3 s | 2.6 s | 22.8 KB | 2.2 MB |

No node relayed. Nothing had been done about false relays, so one run does not show that they are gone.

Rolls are no longer the limit: `state` was 12% of the busiest node's bytes, and totals 56%. The root dealt with 248 peers, against 17 in a calm epoch, and made seven totals.
It held every node at 4.4 s, and needed until 5.7 s to add the last 321.

## What is left

Relays need to tell a peer that was stalled from a slow link.
A maker that has no last roll must tell key by key the nodes that took another way, and a stand-in offers its keys whole. That was much of the 1 MB at 16,000 nodes, and it grows with the fleet.
So a stall that takes the root is likely to pass 2 MB at 200,000. Dozens of orphans also climb to the root, which had 200 children at 100,000 nodes.
