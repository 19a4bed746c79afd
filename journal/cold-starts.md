# Cold starts

[Cheap joining](cheap-joining.md) has since moved the referrals into the welcome.

**The problem.** Three seeds could not welcome 200,000 nodes: [each tried to send 350 MB](the-full-size.md) in the first epoch. Every node said hello to every seed, swapped a full list of contacts with each, and did so again at every restart.

`go test ./lab/faults -run - -bench ColdStarts` gave these figures, in 40 regions at 10% loss. Each is of one run.

## The limit

A new node knows only the seeds. So each seed must take in a third of the fleet's hellos, and give out each address at least once. Its bytes grow with the fleet under any design, and only the slope can be cut. A restart from disks needs no seed at all.

| Option | Outcome |
| --- | --- |
| A short list from the seed's own table | Not built. Its hundred contacts would get the whole crowd. |
| The seed passes hellos on in batches, and others welcome | Not built. It needs only about 20 bytes for each node, but such a welcome gets through no NAT, so the present way would have to stay beside it. |
| **The seed refers each node to the nearest earlier ones** | Built. It remembers the last node to come from each cluster. |

With that, a node asks one seed at a time, does nothing else until it has contacts, and in a large fleet asks no further seed unless the fleet has yet to reach them.

## Results

| | Before | After |
| --- | --- | --- |
| 3,000 nodes start: busiest seed, first epoch | 4.4 MB | 1.1 MB |
| The same: mean | 56 KB | 62 KB |
| They all restart from disks: busiest node | 1.7 MB, a seed | 0.55 MB, of rosters |
| The same: mean of that epoch and the next | 26 and 20 KB | 23 and 9 KB |
| 5,000 nodes start on links of 2.5 Mbit/s: busiest in the first two epochs | 8.3 and 8.7 MB | 3.0 and 0.7 MB |
| The same: whole at close | 3 | 2 |

The narrow links load the seeds as 200,000 nodes would load 100 Mbit/s. That size itself was not run, and CPU was free. The fleets of 3,000 were whole at their second close both before and after.

| Change | Its own gain |
| --- | --- |
| Referrals, and one seed at a time | 4.4 to 1.5 MB at 3,000 nodes. At 10,000 it was 3.2 MB, so a seed sends about 240 bytes for each further node. |
| No clock poll of the seed, and referrals for a node whose first swap timed out | 1.5 to 1.1 MB. On the narrow links the second alone gave 4.4 to 3.0. |
| No greetings abroad after a quick restart at the same address | On the real day with 2,000 nodes, greetings fell from 169 to 65 bytes a node and epoch, without envelopes. |

On that day, contacts and the roster's own messages now take 0.57 of 9.4 KB, without envelopes and riders. Swaps are over half of that. They were left alone, since failovers need fresh contacts.

## What went wrong

- Nodes that are referred to one another have no floors, and would have settled on their own empty ones. They say so in their swaps, and wait for a peer that has some.
- With one seed in place of three, a replacement could be trusted before it had any contacts, and confirm a write in its predecessor's epoch. Two tests showed it. A node has not joined until its first swap is answered or overdue.

## Heals

Nothing was changed. With 3,000 nodes cut in two, the first close after the heal was whole, and the busiest node sent 147 KB. Searches cost each node about 22 KB an epoch during the cut.
