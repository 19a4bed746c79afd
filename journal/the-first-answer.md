# The wait for the first answer

*First* is the wait of the slowest 1% for an answer that counts every prompt node. Its target is 1 s at 200,000 nodes, where it was 1.9 s.
**None of the changes below is in the product.** They are commit caf1571a, which was taken out again because it made overload worse. [the-tail](the-tail.md) has what shipped later.

Figures are simulated, with `--cost 100us --batch`, unless they say otherwise. Trials used a lighter simulator, with contacts filled in and no settlement.

## The least wait

The farthest regions are 125 ms from the root's. A hop at home takes 6 ms, a retry there 24 ms, and clocks are up to 50 ms off. These are sums, not measurements.

| Step, at 200,000 nodes | ms |
| --- | --: |
| The last clock reaches the close | 50 |
| Five hops at home and one abroad, up and down | 310 |
| The unluckiest leaf needs five tries, so a dead one cannot be told sooner | 100 |
| Two retries on the way up, and three on the way down | 120 |
| **With loss and dead leaves** | **580** |
| Some cell has lost both parents, and finds others | 150 |
| **With that** | **730** |

One late prompt node makes the whole fleet wait. With 14,000 cells, whatever befalls one cell in 100,000 sets the p99.

## Where the time went

A tracing build logged every offer and total, and printed the path of each epoch's last prompt node and of the answer at p99.

| Cause | Seen | The change |
| --- | --- | --- |
| One parent of a cell is dead. The other takes the parts, waits for its mate, and dies. The leaves have been acknowledged, and stay quiet for 0.6 to 0.9 s. | 1.78 s, in one of four epochs at 10,000 nodes. By the odds it strikes about one epoch in four at full size. | A dead parent at home is replaced at once, if the other owes no answer. |
| A wait went by a guess at the child's height, with a trip abroad as four levels. | All prompt nodes were at the root by 0.28 s, and it waited until 0.59 s. | A child says how long it may wait, from its children's measured trips. The margins are four tries for a leaf and one for a level. |
| The root does not wait for a second gateway, and nobody else has that one's own part. | It came 37 ms late, and cost a revision. | A gateway sends its own part ahead. |
| Revisions were 250 ms apart, even for a node 15 ms late. | 0.84 s where the first total was made at 0.36 s | The root revises at any lull while prompt nodes may still come, and once when that time ends. |
| A long message at home had parity for a 30% risk, and a gateway that had sent 20 KB gave none abroad. | A total of two datagrams took 145 ms for one hop. | The trunk has parity for a 2% risk in the first second. A message of two datagrams is repeated before its peer is probed. |
| A child was waited for though its mate had delivered, if a region of two lacked one node. | Read from the code | Each roll may lack one node more. |
| Every node swept its links, since a large fleet always lacks some node. | 28 messages a node and epoch | A total of nine tenths of the fleet shares 250 tries a second among its nodes. |

The last is a trade. Two sides that both hold such a total, and share only a few links, now take longer to meet in a fleet of over 250, or of over 50 if the total lacks one node in twenty.
A minority still searches from its own end, and a node with pending parts sweeps as before.

## Gains

| 1,000 nodes, 40 epochs | First | Median | Mean | Datagrams |
| --- | --: | --: | --: | --: |
| Real day, seed 21: before | 0.79 s | 0.47 s | 8.7 KB | 62 |
| After | 0.70 s | 0.36 s | 7.0 KB | 46 |
| Bad day, seed 22: before | 0.71 s | 0.43 s | 7.6 KB | 54 |
| After | 0.60 s | 0.35 s | 5.8 KB | 37 |

Those seeds were traced while the changes were made, and the second rows also have the newer rolls. Each change's own gain on these days was not measured.
With all of them, a scripted cell whose last parent dies with its parts is counted within 0.67 s, against 1.43 s. In a fleet of 405 that lacks a region, a node's searches fall from 1.7 KB to under 0.5.

## Why it was taken out

`TestOverloadMakesAnswersLateAndPasses` failed in 2 of 6 draws, against none. It puts 200 nodes behind one queue, and allows a mean of 25 KB. The starved day had shown nothing, with 70 of 80 epochs whole as at 25870f5.

These are seeds 501 to 516 of `bench --day loss --nodes 200 --epochs 6 --capacity 6000`, on a slightly earlier build with a switch for each change.

| Changes that are on | Median, KB a node | Runs over 10 KB | Over 25 KB |
| --- | --: | --: | --: |
| None | 7.4 | 6 | 2 |
| All | 14.4 | 11 | 2 |
| Replacing a parent at once | 7.3 | 6 | 2 |
| Prompt revisions, and closer offers | 8.3 | 6 | 2 |
| Parity and repeats | 6.5 | 6 | 2 |
| A child's own word for its wait | 6.2 | 6 | 2 |
| That, with the shorter margins | 9.4 | 8 | 1 |
| A gateway's part ahead, and rolls that may lack one more | 10.7 | 8 | 1 |
| The last two rows together | 14.1 | 12 | 4 |
| All but the last four rows | 7.7 | 5 | 1 |

So the harm is in the changes that end a wait sooner. A likely reason, which was not traced, is that a queue of under 300 ms does not count as strain, so a node behind it still takes the short margins.
The last row keeps the quick replacement and the shared sweep, and is the one to try next. Sixteen runs cannot tell small differences apart. The engine also exceeds the test's ceiling in two of them with no change at all.

## What failed

- **Sending a gateway's own part at the very close.** If the roots turned slow just then, its only two replies were 2 s late, which looks like a queue. It now goes after 35 ms, and only if the gateway still waits.
- **Telling that part from a delivery by its size.** A restarted head of one node was waited for until its whole due. A flag says it.
- **Replacing a parent while the other also owed an answer.** The node then trusted a next in line that it had not probed since the break.
- **Narrow probes after a region's new draw.** Nodes probe dozens of candidates at once, and the queue on shared cores stretches the next close's waits. Two at a time cut the largest stretch from 22 and 28 ms to 5 and 3, at 3,000 nodes. But first rose by 0.08 and 0.07 s in those epochs, so it was dropped.
- **Fewer revisions** were not tried. Totals are 44% of the bytes at 10,000 nodes, but the lag is already near its target of 1 s.

## What is left

The epoch after a region's new draw is the slowest with these changes: 1.15 s at 10,000 nodes. Its tree is not yet settled, parents wait for children that only passed through, and parts overlap.
Some region draws in three epochs of five. The changes have not been run at 200,000 nodes.
