# Cheap joining

**The problem.** A node sent 450 datagrams in its first 20 s, where a calm epoch takes 17. On crowded hosts that began an overload which took minutes to end. Seeds dropped most of what they were sent, and a joiner needed two exchanges in a row to get through.

The figures are for each node, in the first two epochs of 1,000 simulated nodes in 40 regions at 10% loss. Each is of one run. `peerstat-lab bench --day loss` prints such a table, without settlement.

| Datagrams | Before | After | Floor |
| --- | --- | --- | --- |
| Greetings | 179 | 0 | 0 |
| Hellos, welcomes and knocks | 82 | 15 | 6: a seed, and one test from afar |
| Swaps and their answers | 70 | 28 | 8: the four nearest |
| Floors and the roster, without acknowledgements | 7 | 8 | 1 |
| Probes and hints, which build the tree | 27 | 26 | 4 |
| Searches | 9 | 0 | 0 |
| Reads of the past | 13 | 0 | 0 |

The first four rows are joining. With their acknowledgements they now take 59. The whole of the 20 s takes about 120, since it also has the tree, the first total and the first rows.

## What each change gained

| Change | Its own gain |
| --- | --- |
| Greet only the 16 neighbours, and other contacts once a total may lack them | 179 to 25 |
| In a crowd, let the swaps stand for those greetings too | 25 to 0 |
| No clock polls unless a contact is silent. One hello afar tests the address and the clock. | 82 to 12, which the second seed's referrals raised again |
| Double the gap between swaps, and fill each with one contact of every region | 70 to 20, with poor tables (below) |
| A first total that has every node is whole, though it counts none | 13 searches, and 4 polls with their acknowledgements |
| Count contacts too, before a fleet passes for small enough to fetch its past unasked | 13, all of which went to the same five nodes |
| Referrals in the welcome | A seed takes one datagram and sends two, and keeps no exchange open. |

The fetch was a bug: a fleet with no total yet has the size 0, which is small.

## Greetings

Promise 3 counts a link if either end holds the other. The end that is cut off searches, so it had to be told of all 94 nodes that hold it.

| Option | Outcome |
| --- | --- |
| Fewer contacts abroad | Not built. Roots, keepers and relays all rely on two in each region. |
| Greet slowly, over minutes | Not built. It costs as much in the end, and the promise would not hold meanwhile. |
| The holder greets its untold contacts in every region that an overdue total lacks nodes of | Built first. It only moved the cost to the first faults: the real day's early epochs took 51 to 160 datagrams. Behind a shared queue, nodes with small totals all greeted at once. |
| The maker names the missing nodes beside the total | Not built. It would be exact, but a new root lacks the last epoch's rolls. |
| The holder greets those that are probably missing, and four more in an epoch | Shipped for a while, and it narrowed promise 3. With a crash in each of eight other regions, the node behind such a link was left out in 5 fleets of 5. |
| **The holder greets all that may be missing, 40 a second, the likeliest first** | Kept. The same 5 fleets count the node. |

Guessing saved less than it seemed to. Each contact is greeted once whatever the order, and the first cut of a region had most of them greeted anyway.
Only a node whose timers and replies are on time greets, so overloaded hosts pay nothing more.

| Real day, seed 1 | Four guesses | All |
| --- | --- | --- |
| 1,000 nodes: datagrams; KB | 71.8; 9.59 | 72.2; 9.70 |
| The same: greetings in the first two epochs with crashes | 10.4 and 11.0 | 17.9 and 18.2 |
| 624 nodes on dense hosts (`--cost 400us --per-core 156 --batch`): datagrams; first | 30.1; 2.39 s | 30.2; 2.30 s |

What remains is time. A node that knows of its link tries it from 0.5 s after the close. Its holder begins at 2 s, and takes up to 2.5 s more to come to it. That happens once for each link.

## Tables

Fewer swaps left poor tables, and the cause was not their number. Each of three seeds built an overlay of its own over the same ids, and those had hardly a link between neighbours. This is the share of 6,000 nodes that lacked their nearest, 5 s after the start.

| Seeds | Swaps | Lack the nearest | Lack one of the eight nearest |
| --- | --- | --- | --- |
| 3 | With each new nearest | 39% | 90% |
| 3 | The same, and greet six | 35% | 83% |
| 1 | With each new nearest | 2.4% | 59% |
| 1 | With the two nearest, at an even pace until they are met | 0.1% | 27% |
| 1 | With the four nearest | 0 | 7% |
| 3 | With the four nearest | 10% | 29% |
| 3 | **The same, and a node that another seed has served asks its own too** | 0.3% | 6% |

Some tables still lacked a neighbour after 30 s. So any gain brings the gap back to 2.5 s, and a crowd's swaps stay full for 40 s, at one more datagram.

A node's own seed follows from its id, so neighbours share one. Small regions spread slowly by swaps, so a node that sees one in a total now asks for a contact there, as in a wide fleet.

## Backing off

| Gaps between hellos | Outcome |
| --- | --- |
| 0.4 s, doubling | With two seeds of three down, a node took over 0.8 s to join. |
| 0.25 s twice, then doubling | At 10% loss, healthy nodes reported that no peer answers. |
| **0.25 s, doubling every second round up to 4 s** | Kept. A reply with another clock or epoch length ends the backing off, or one wrong seed would get a node to blame its own clock. |

## Seeds that are short of CPU

With 1,500 nodes that each take 200 datagrams a second, three seeds could refer all in 6 s. The last joined after 41 s. A trace of the seeds' traffic showed three causes.

- A seed told a crowd by the rate at which it served one. Those that it served first came back for swaps, floors and the other seeds, which lowered that rate. So it never saw a crowd for long.
- One knock in ten is lost. Its node then tested its address against the same seed, about ten times before a reply got through the queue.
- At the first close, every node with no parent tried the seeds first.

The figures are the nodes that most answers counted, as a mean of seeds 1 to 8.

| Changes so far | Epoch 1 | Epoch 2 | Whole in epoch 2 |
| --- | --: | --: | --: |
| None | 799 | 1,211 | 0 |
| 16 hellos that have waited together are a crowd | 1,280 | 1,256 | 1 |
| The first knock that is missed in a crowd begins no test | 1,375 | 1,394 | 0 |
| A node that was referred spares the seeds its searches for 20 s | 1,421 | 1,451 | 3 |
| The same with 32 hellos, so that a seed's stall makes no crowd of a small fleet | | 1,270 | 2 |
| **16 hellos again, but only once 32 nodes have come** | 1,312 | 1,405 | 3 |

The last two rows are of later commits. With 32 hellos, three fleets of eight lacked a third: a seed's batches have other datagrams too, so it lost sight of the crowd. Now the worst counted 1,124.
Asking one's own seed later, and greeting nobody for 40 s, gained nothing on three seeds each.

We had blamed the fuller swaps of 472b400e, since one fleet fell from 1,372 to 837 with them. But fleets that differ only in their seed counted from 581 to 1,475, and one byte more in a welcome moved another from 1,417 to 1,497. One fleet says little.

Joining is no longer what epoch 2 waits for. The first totals count a few dozen nodes, so the lot knows no regions' sizes and there are no gateways. The root is then sent over 200 offers a second for ten seconds. The one node of a tiny region is everyone's contact, and is sent as many searches.

## At scale, and on real agents

`go test ./lab/faults -run - -bench Joining -cold-nodes 200000` starts the nodes within a second, at 100 µs an event with 78 to a core, seeds included. They sent 33 datagrams in the first epoch, of which 10 were hellos, and 89 in the second. The first answer counted 166,723. The run was stopped there, after 3.5 hours of CPU, so it does not show when the fleet is whole.
With 100,000 nodes, the first answer counted 99,988 and the second all, within 39 s of the start. The three epochs took 48, 94 and 115 datagrams. So joining takes well over 60 there: about 20 for hellos, 27 for swaps and 20 to tell the roster's stewards, without acknowledgements.

The seeds set the pace, at about 3,000 nodes a second each. Most hellos are still dropped, since no node can know of the crowd before it is answered.

A later run of 200,000 nodes had ten minutes on 32 cores, and so ended in epoch 2 with no whole answer seen. That target is still not shown.

| Nodes | Whole at | Datagrams for joining |
| --- | --- | --- |
| 3,000 | 21 s | 52 |
| 24,000 | 23 s | 54 |
| 10,000, whose seeds lose most hellos for 22 s, as a stand-in for 200,000 | 34 s | 117 by 20 s, and 193 by 30 s |
| 200,000 | Not by 29 s, when epoch 1 counted 178,499 | 82 by 20 s |

The benchmark now checks every answer at its end. A stand-in of 2,000 nodes passed, and the larger runs were not checked. At 200,000 the least that a `converged` answer counted was 158,752, so whether its nodes had heard of a tenth more is open.

Sixty datagrams are missed once the seeds take longer than an epoch. A node that joins after the first total is no founder: it tells four keepers and three witnesses, and fetches its block's names. That took 38 of the 82.
It could skip that if it knew that it had started before the fleet's first total, which no message says. In the stand-in, totals that lacked the stragglers then set off 40 greetings a node.

400 real agents on four cores, at 10% loss, got 93,522 datagrams through by the end of their third epoch with ac96335f, and 34,751 now. Each is of one run.

## Wrong guesses

- A cheap start was taken to be harmless to the queue run. But the old one left nodes strained, which hid a storm of rumours at later closes: 7 of 26 seeds had one, against none. The rumour is gone.
- A crowd was to begin at 64 joiners, and not 192. A node that is referred tells no other seed of itself, and a fleet of 150 then lost a link that promise 3 counts.
- The probes seemed to come from a first climb that widens too soon. Holding that back gained nothing, and was dropped: each node probes about eight, as hints lead it to better parents.
- Swaps that filled a datagram each set off a test of the path's size. They now stop at 900 bytes.
