# The busiest node, with rolls

**Found by** the simulator's fault tests, run on other seeds.

All figures are simulated. The work starts from 78fb152. [The busiest node](the-busiest-node.md) has the same fight with the engine before.

## The problem

Three fault tests hold every node to 100 KB an epoch, and should pass on any seed. At 78fb152 they passed on their own seeds by luck.
The hardest is the mass stall, in which a third of 600 nodes sleep through the close, and wake over 3 s. It also allows only 1 s of lag.

On 24 seeds the stall's busiest node sent 133 KB on average and 411 KB at most, and 21 seeds were over the ceiling. A log of every datagram showed no single cause:

| What the busiest node sent | KB, mean |
| --- | --: |
| Totals, in two or three waves to 15 to 25 children | 52 |
| Envelopes, of about 550 datagrams | 27 |
| Offers | 16 |
| Acknowledgements | 12 |
| Shares of the breakdown | 12 |
| States, mostly rolls | 9 |

The busiest was the root, a node that stood in for it, a gateway or a head. Half a dozen others were always within 30 KB of it, which is why relieving one role did so little.

## What was tried

The figure is the mean of the busiest node over 24 seeds, and *late* counts the seeds with over 1 s of lag. One run differs from the next by about 5 KB.
The first group leaves the breakdown's shares out, since [a courier](breakdowns-from-a-lasting-root.md) was taking them off the root meanwhile. Its base is 124 KB with 1 late. Its code is in 7b381c8, where variables switch each trial on.

| Option | Busiest, KB | Late | Note |
| --- | --: | --: | --- |
| Cells of 10, and levels four times wider each | 113 | 2 | The root and the gateways stay as they were. |
| 4 regions to a gateway; 10 | 128; 124 | 4; 4 | The load moves between the root and the gateways. |
| A node that becomes a gateway in mid-epoch keeps its parents | 114 | 1 | **Kept.** The root had up to 25 children. |
| With that, a budget for each epoch, past which spare copies, rumours and rolls stop | 104 | 2 | The first answer was late in more seeds. |
| With both, the root leaves its own region to two other nodes | 100 | 5 | The next busiest took its place. |
| Latecomers go up every 250 ms, and not 160 | 102 | 9 | |
| A busy parent tells its children to use the other | 103 to 120 | 3 to 10 | The other gets a whole wave, and the change costs messages. |
| A failed parent is not replaced until the next epoch | 105 | 4 | |
| The root waits 4 s for its first total | 120 | 3 | It still made two, since 90% were back at 2.5 s. |

**A hard cap** (33c8c01) is the only option that bounds the bytes by construction. Past 60 KB a node sent only offers, acknowledgements and totals for its own children, and past 97 KB nothing.
The mean fell to 94 KB, but 7 seeds were late, one by 7 s, and **one broke promise 3**. A parent that stops sending looks dead, so its children move on and fill the next node's budget.
We dropped it, since bytes matter less than a whole answer.

## What worked

The second group includes the shares, and others' changes to search. Its base is 113 KB.

| Change | Busiest, KB | Late | Seeds whose first took over 2.5 s |
| --- | --: | --: | --: |
| Before, on 36 seeds | 113 | 7 | 16 |
| Latecomers go to the standby only after the third poll | 103 | 3 | 8 |
| **Up to 8 latecomers go up without being added up** | 104 | 1 | 2 |
| Up to 24, and the standby after the second poll | 100 | 3 | 1 |

We had been looking at bytes, and the trace of the last latecomers showed the real fault. A latecomer polls while the root gathers, so it goes up by both parents.
Each level added it to a different batch, the batches overlapped, and each level then asked the one below for nodes apart. That made a revision of 598, and another of 600.
Parts that are not added up cannot overlap. They cost about 100 bytes each, and most batches had only one or two nodes anyway.

The later standby was dropped again. With the best twenty candidates dead, it kept 30 nodes out for 3 s.

These smaller changes stayed:

- **A retry of a long message on a short path is a probe.** Each had been another symbol of 1.1 KB to a dead parent. With mute roots, seeds over the ceiling fell from 9 of 24 to none.
- **A node that has parents does not follow a rumour at once**, even while it searches. Fifty followers had each fetched two copies of every total from one node.
- **A majority's maker offers nothing upstream**, and a break before the first total starts no rumour. With two changes to gateways, they took 36 seeds from 127 to 115 KB.
- **A roll that goes down is written against what the child offered**, where they share no last epoch. States fell from 10 to 7 KB, and the busiest node did not change.
- **Only a strained node skips revisions.** Skipping for a crowd saved nothing, and held the last revision for 1.4 s.
- **A node that is tested as next in line tests its own parents**, and a question for a roll is passed down. With the roots dead, the worst lag fell from 1.56 to 0.97 s.

## Wrong guesses

- **That the mute nodes broke the mute roots' ceiling.** Most of those seeds failed on the healthy node that took over. We counted every unheard byte first, which only held up long messages through relays.
- **That the reserves should count as unheard bytes too.** A node that had been deaf then took too long to find the fleet, and broke promise 3.
- **That an interim root should keep its job** once it holds most parts, and that a woken node should answer its backlog once (1898e1b). Both cut what they aimed at, and the mean stayed at 104 KB.

## What is left

[Performance](../docs/contributing/performance.md#promises-under-simulated-faults) has the present count of seeds that fail. The stall's busiest node is about at its ceiling on average, so nearly half of all seeds are over it.
Two waves of totals to 15 children and their acknowledgements alone take 65 KB. To get clear, every level needs half the children, and the latecomers then have more levels to climb.
