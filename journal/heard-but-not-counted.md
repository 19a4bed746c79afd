# Heard, but not counted

**The problem.** A fleet of 800 started with one core in eight four times as slow (`bench --day unequal --slow 4`). For nine epochs its answers said `converged`, 700 of 700. The roster expects a node once a total has had it, and the slow hundred had never been in one. Yet the seeds had answered every one of them.

## Options

| Option | Outcome |
| --- | --- |
| Give a node a roster entry when a peer of its block hears it | Not built. The slow core held five whole regions, so no counted node shared a block with them. A block's reports are also chosen between, and never added. |
| Add up the seeds' counts of joiners | Not built. A node whose reply is lost asks another seed, and would count twice. |
| Estimate the fleet from the density of ids | Not built. Sixteen neighbours give ±25%. |
| A sketch of the heard in every summary | Not built. It cannot tell a new process from its counted predecessor, unless every node adds itself in every epoch. |
| Raise `expected` by an estimate | Not built. An estimate would become a floor, and stay for 20 minutes. |
| **A sample on the offers, checked against the rolls** | Built |

A process that starts with no floors sets a bit in its datagrams. Each offer lists the newcomers that its nodes have heard, less those in the rolls that it has passed. What is left at the maker are the *strays*, and their count comes down beside the total. A calm fleet sends nothing.

A list has the 256 lowest hashes, so it is exact in a small fleet. In a large one, a tenth is 23 ± 4.6 of the sample. The count is raised by three standard deviations. By that arithmetic it misses 2.5% of the answers at the boundary, and flags half of those that lack 6%.

With slow cores of 4, 8 and 30 times the cost, all of 24 answers were `partial`. They put the 100 strays at up to 102 to 144.

## What went wrong

A node that revises another's total has only some of its rolls, and took the nodes of the others for strays. Whole answers of a chain of seven were flagged. The checker caught it, since it also demands a cause for the flag. Such a maker now takes off the nodes whose rolls it lacks.

## A stray's own answer

In one such start a slow node said `converged`, 1 of 1. It had caught up with a peer before the fleet's first total, so its floors were empty. It then got no total, and heard no newcomer for two epochs, so its own total had no strays. Yet it had 75 live contacts.

We first counted those contacts as strays. That made the answer `partial`, but it still expected 1 in a fleet that had agreed on 700, and the checker refused it.
Now a strained newcomer shows no total while it had over twice as many contacts at the epoch's opening as it expects nodes. A node with CPU to spare is exempt, since the small side of a cut must answer.

## A fleet that replaces a machine every 12 s

Nine answers in ten were `partial` in such a fleet of 20, though no node had vanished. It was simulated for 32 epochs in four regions.

| Each replacement | `partial` | Expected |
| --- | --- | --- |
| SIGTERM, and then a new name in that region | 0 | 20 or 21 |
| `peerstat leave`, and a new name in any region | 0 | 20 or 21 |
| SIGTERM, and then a new name in another region | 26 | Up to 25 |
| A new name, and SIGTERM 11 s later | 22 | Up to 24 |

A stopped node is expected for five epochs, unless a later newcomer of its region takes its place. In the last two rows the fleet sees just what it would if it had grown, and the stopped nodes were restarting. So nothing was changed, and the [limits](../docs/limits.md#what-no-design-can-tell) say so.
