# Constant work under overload

## The problem

After a cold start, 20,000 real agents of ac96335f held 6 epochs of 24, on hosts that were a third busy once they had recovered.
An overloaded agent sent up to five times the datagrams of a calm one. The design said that the fleet adds no load of its own, and the starved day agreed, since it charges almost nothing for the start.

[The allowance](one-allowance.md) permitted over ten times a calm epoch. Its surplus needed only that the last timer was on time, as it is in many steps even on a saturated host. These loops used that room:

- Each short total raised some floors, and each node that learned a higher count told four more.
- From 9 s a root revised every 250 ms. Each revision woke the fleet as the next epoch was climbing.
- Until a majority's total came, every offer and total repeated up to 3 KB of the roster.
- Waiting nodes polled both parents.

The lab's cold day shows it. There a calm node sends 21 datagrams an epoch. After a cold start ac96335f sent 43 to 60, and none of nine epochs was whole.

## What was chosen

The [design](../docs/contributing/design.md#the-rate-limit-on-datagrams) has the budgets. Each change was then taken out by itself, on the cold day's seeds 1 to 4, with [cheap joining](cheap-joining.md) in place.
Datagrams are the mean of epochs 1 to 5. Short epochs are among 28.

| Without | Whole from epoch | Short epochs | Datagrams |
| --- | --- | --: | --: |
| Nothing | 4, 1, 5, 4 | 9 | 30.6 |
| Polling only the lead | 4, 3, 5, 5 | 13 | 39.2 |
| The small budget for upkeep | 4, 3, 4, 6 | 13 | 34.4 |
| Spacing revisions out | 2, 1, 5, 7 | 11 | 33.7 |
| The end of rumours of counts | 4, 1, 4, 6 | 10 | 32.4 |
| Closing the surplus to a starved node | 1, 1, 3, 7 | 8 | 31.5 |
| Short riders | 3, 1, 4, 5 | 9 | 31.5 |
| The small budget for each link | 2, 3, 4, 5 | 9 | 31.3 |
| All seven | 8, 7, 7, 8 | 26 | 45.5 |

The last three single rows are within the noise of four seeds. The budgets are a ceiling that the other changes seldom reach, and the simulator charges nothing for a rider's bytes.
On real agents short riders took offers from 8 or 9 KB an epoch to 2.

On eight fresh seeds, 101 to 108, the cold day was whole from epoch 5 or sooner. In its first overloaded epochs a node sent 25 to 52 datagrams.

### Real agents

2,000 agents started at once on four cores, at 10% loss, with pauses and kills. Calm, those cores were about half busy. Other work shared the machine, so the runs are noisy.

| Build, in turn | Epochs that hold, of 16 | Nodes that epoch 0 lacks | Datagrams in epochs 0 and 1 |
| --- | --- | --- | --- |
| ac96335f | 12, 9, 9 | 562, 685, 585 | 91 to 108 |
| Now, with cheap joining | 15, 14, 13 | 5, 33, 11 | 51 to 76 |

Calm agents sent 21 to 37, with settlement. Epoch 0 closes about 40 s after the start, and held in no run. The other short epochs of the new build lacked 1 to 5 nodes.

### What it costs

| Day | ac96335f | Now |
| --- | --- | --- |
| Real, 1,000 nodes, seed 0, budgets alone: first; lag at p99 | 0.56 s; 0.53 s | 0.56 s; 0.54 s |
| Real on dense hosts (`--cost 400us --per-core 156 --batch --nodes 624 --epochs 6`): seeds with a short epoch, of 24 | 2 | 2 |
| Starved: whole epochs outside the spike | all | all |
| Queue, seeds 501 to 512: whole epochs | 72 | 72 |
| 150 schedules of `fuzz --mode short`: failures | 16 | 18 |

With the budgets alone, 150 schedules each of `mixed`, `plain`, `stops`, `restarts`, `nat` and `broken-links` had no failure, as before, and `slow` had 1 against 2.

## What failed

- **One bucket for all that is off the tree, with the last half kept for probes.** Probes and hellos then shut swaps out, so tables never filled, and no epoch of the cold day was whole. Without that priority it was whole from epoch 7, as with two buckets, but a dead parent's successor would wait behind swaps. [The patch](constant-work-one-bucket.patch) applies to d9c625bc, and `PRI=1` selects it.
- **A small budget for repair.** With one probe a second, a side whose cut had healed on dense hosts missed its epoch in 6 seeds of 24, against 2. So repair keeps its rate.
- **Five datagrams for a link.** Needless retries used them up as a spike began, and the spike's epoch counted 420 to 560 of 624. With eight it counted 587 to 624, but for one of seven runs with 408.
- **The same budget for a stripe's link.** A scale-in on busy hosts then lost readings in 4 fleets of 20, against none. A stripe has no standby, so it gets the budget of two links.
- **No surplus for reads.** Windows on saturated hosts took 19 to 30 s or lacked epochs, against 12 to 27 s. The spread between fleets is as large as that difference.
- **Replies only at once.** A node that is not heard could then not serve a child that had asked a moment before.
- **No refund for an acknowledged datagram.** A healthy node with much to say fell to an eighth of its rate.
- **The last slot 500 ms before the freeze.** With epochs of 1 s that left no slot, and 23 schedules of 150 failed. The slot is now in proportion.
- **A slot even for the revision that makes the total whole.** One node of 120 was left out after a stall of all.

## A storm behind the queue

Once joining was cheap, 10 of 36 queue days sent over 45 datagrams a node, against 2 before. We guessed that a costly start had kept nodes strained, and so careful.
A trace by caller showed the loop. In the queue at a close, parents look silent. If the epoch *before* had had a revision, each node then showed that to all its siblings: 10,000 datagrams a second into a queue that carries 6,000.
Nodes that may lack a revision test their parents at the close anyway, so that rumour is gone. Then 3 of 24 sent over 45, and the worst 53. The mean is 33, where ac96335f has 26. Why cheap joining makes such closes likelier is not known.

## What is left

**Twice a calm epoch is measured, and not guaranteed.** A node that spent every budget would send about four times as much, and as many acknowledgements again. Smaller budgets broke promise 3, as above.
A long message counts once, though on a strained node it used to count by its length. Settlement has its own limit.

**A saturated host among healthy ones.** On the unequal day half of the fleets were whole only from epoch 7 or 8. After further changes to greetings, rumours and settlement, 15 of 16 were whole from epoch 6.
In a slow one the host's nodes received about 45 datagrams an epoch. Up to 17 were settlement's, 6 to 10 greetings from healthy nodes, and 2 to 5 checks after pauses. No budget of the slow node's bounds what others send it.

**One simulated start expected 801 of 800 nodes for three epochs.** That was the unequal day's seed 3, on a draft of this change. The likely cause is that a count which no copy of the roster covers adds the nodes that one copy takes for new. It came back in a later draw, in which a copy that had missed a total counted newcomers from an earlier floor. A maker now takes only the newest from such a report.
