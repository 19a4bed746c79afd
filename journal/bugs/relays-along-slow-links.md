# Relays along slow links

**Found by** the review of 78fb152, and the simulator's random schedules.

**How it showed.** Seven regions in a chain, 600 ms apart and at 10% loss, ended on short stripes in 12 of 12 fleets. If one link was also cut for the first 2 to 5 s, the headline was short or split in 5 of 36.

**Causes.** Parts were flooded only over bridges, and only while a round held under 40 KB, which no real stripe does. A region's two slow links usually end on different nodes, and the tree between them passed on only what the local total lacked, towards whichever maker was ahead.
So the ends' parts waited for totals to cross the chain, and turned round when the lead changed. Parts that were cut to what each peer lacked also overlapped, so that a root with 31 nodes could add up 28.

**Fix.** Every node between a slow link and a root relays: it floods its upstreams and the relays below it, with its largest parts. A head that holds every node makes the total at once.
While a round relays, its total is not sealed or given up for lost, since either would beat a heavier total that is still on its way. Real agents once fell from 39 nodes to 32 on such a chain. Both ways fit that, but we could not make the simulator do it.

| Tried | Chains of 20 with short or missing figures |
| --- | --: |
| Floods of any size, only up bridges | 17 |
| Floods of any size, both ways | 9 |
| Relays too | 3 |
| **And a head that holds all makes the total** | 0 |

**What failed.** At first any slow tie started a relay. Behind one shared queue every link looks slow, and floods lengthened the queue. Now the link must lead to another region, and the node's ties at home must be quick.

**Still open.** Chains with regions of one node broke promise 3 in 21 of 120 fleets with series. A lone node takes its slow links for a queue. If the chain forms just after the first total, it also has no sign of the break, and needs seconds to sweep its links, while the stripe is counted afresh.
Judging slowness by each peer's own replies gave 15, believing it sooner 13, and a later last call changed nothing. We kept none of them, since each weakens the guard against real queues for little gain. `TestASlowChainWithSeriesCountsEveryNode` is expected to fail.

**Cost.** A node on such a way takes in and passes on the fleet's parts, up to 4 MB an epoch for each of its flooded ties. The flag `relay` is new. Agents of 78fb152 ignore it, and flood as before.

**Tests.** `TestManySeriesCrossTheLongestSlowChain` and `TestTheLongestSlowChainCountsEveryNodeAfterACut`.
