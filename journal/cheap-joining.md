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

The first four rows are joining. With their acknowledgements they now take 58. The whole of the 20 s takes about 120, since it also has the tree, the first total and the first rows.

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
| **The holder greets when it has cause** | Built. From 2 s after a close, it greets and searches its untold contacts in the regions that the total lacks nodes of. |

So a fleet with faults still pays two datagrams for each contact, once. It pays only on hosts that are on time, and never at its start. Such a link is found from 2 s on, where the search began at 0.5 s.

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

A node's own seed follows from its id, so neighbours share one. Small regions spread slowly by swaps, so a node that sees one in a total now asks for a contact there, as in a wide fleet.

## Backing off

| Gaps between hellos | Outcome |
| --- | --- |
| 0.4 s, doubling | With two seeds of three down, a node took over 0.8 s to join. |
| 0.25 s twice, then doubling | At 10% loss, healthy nodes reported that no peer answers. |
| **0.25 s, doubling every second round up to 4 s** | Kept. A reply with another clock or epoch length ends the backing off, or one wrong seed would get a node to blame its own clock. |

## Wrong guesses

- A crowd was to begin at 64 joiners, and not 192. A node that is referred tells no other seed of itself, and a fleet of 150 then lost a link that promise 3 counts.
- The probes seemed to come from a first climb that widens too soon. Holding that back gained nothing, and was dropped: each node probes about eight, as hints lead it to better parents.
- Swaps that filled a datagram each set off a test of the path's size. They now stop at 900 bytes.
