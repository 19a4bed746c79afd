# How rolls travel

Every figure here is simulated, unless it is said to be from real agents.

## The problem

A roll lists the nodes in a part, so it grows with the fleet, while the figures hardly do. The prototype's rolls cost 4 bytes a node, and its busiest node sent up to 2 MB an epoch at 25,000 nodes.
Its 40-bit keys were too short to ship, and ours have 64 bits.

A roll is also part of exactly-once. The prototype once applied a change to a roll that it lacked, and counted 233 nodes of 153.

## The options

| Option | Built? |
| --- | --- |
| Shard by region, and send every roll whole | Yes: `peerstat-lab bench --engine whole-rolls` |
| Shard by region, and send changes since the last epoch | Yes. This ships. |
| One roll for the whole fleet, whole or as changes | No. We have no figures for it, beyond the prototype's. |

So the comparison measures what changes add to sharding, and not what sharding saves.

These runs are of the real day at 3c8fa02, and every epoch was whole. At 1,000 nodes they have 16 epochs on each of the seeds 7101 to 7103, and at 10,000 they have 8 on seed 7100.
Times are seconds at p99, and traffic is for one node in one epoch.

| Nodes | Rolls | First | Lag | Mean KB | Busiest KB | Datagrams |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 | **Changes** | 0.96, 0.77, 0.71 | 5.19, 0.72, 1.86 | 7.1, 6.0, 5.8 | 423, 93, 91 | 38, 34, 34 |
| | Whole | 0.96, 0.71, 0.73 | 3.58, 1.69, 0.55 | 7.7, 7.3, 7.1 | 249, 118, 150 | 38, 37, 37 |
| 10,000 | **Changes** | 2.78 | 6.13 | 9.9 | 3,001 | 47 |
| | Whole | 2.85 | 7.37 | 63.3 | 34,818 | 124 |

Changes save bytes, and no time that these runs can show. At 1,000 nodes they save about 1 KB a node, since a region's roll is short.
At 10,000 the whole rolls had a storm in one epoch, of 319 KB a node, which sets their mean and their busiest. The six epochs before it cost 16 to 29 KB a node, which is still well above 9.9.

Changes do not cure the busiest node, which sent 3 MB in its worst epoch at 10,000.

## What was chosen

[The mass stall](the-mass-stall.md) has since changed who is told which rolls, and what they are written against.

**Sharding.** A part has nodes of one region. A node is told only its region's roll, or in a larger region the 1,024 keys around its own. Only the nodes that carry other regions' parts hold those regions' rolls.
A total travels with no roll of its own, but with a 48-bit name for each region's. A maker adds a part only if the roll that it knows has that name.

**Changes.** A roll is written as runs of the last epoch's roll, and then the added keys (4838cf8). A part is usually one stretch of that roll, so on a calm day it is one run, whatever its size.
The name of the result follows. A receiver with another base gets another name, drops the roll and asks for it whole. That is the check that the prototype lacked.

**A roll outlives its maker.** The deputy has the same children as the root, and so the same rolls. In a large region the nodes that are next in line keep the roll of the cluster that they would carry.
If a roll is lost all the same, the total is recounted.

## Wrong guesses

- **That every total should carry all the regions' names.** Most nodes can use only their own region's. Telling a name only to those it concerns took a total from 1,022 bytes to about 820 (c7b3f96).
- **That changes are always cheaper.** On [narrow links](narrow-links-on-rolls.md) the last total arrives after the next close, so the two ends had different bases, and the figures went again with the rolls. There rolls go whole.
- **That whole rolls would be rare.** Two nodes that were not tied in the last epoch share no base for other regions, so rolls cross a new bridge whole. On [real dense hosts](replacing-the-engine.md#the-dense-days)
  bridges multiplied, and a node sent about 100 KB of offers an epoch, against 0.4 KB when calm. In one such collapse the messages that say who is in the total were larger still, at up to 216 KB a node.
  Rolls are now told upward only when asked for (7a403be), and a strained node uses no bridge.
