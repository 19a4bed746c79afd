# Which node is last, and why?

*First* is the slowest 1%'s wait for an answer that counts every prompt node. On 2,900 real agents with crashes, 6 epochs of 48 took 1.0 to 2.2 s, where the first release's worst of 24 took 0.78.
**The cause was rules for overload that also held on hosts which were only shared.** A node is *strained* for 20 s after two timers that were 50 ms late, and on shared cores half of all nodes always are.
A strained node replaced a dead parent slowly, a strained relay held its part back, and the root then kept it waiting with the latecomers.

## Method

A tracing build logged every offer, total and change of parents, in the simulator and on real agents. A script followed each epoch's last prompt node up to the root, and the answer down again. Both are in [the patch](prompt-nodes.patch).

- **Shared** is the large day with 800 nodes at 250 µs an event, 80 to a core, with each region spread over all cores: seeds 11 to 18, 96 epochs. Its figure is each epoch's wait for nine nodes in ten.
- **Dense** is the dense day with 2,500 nodes and the plan `ppkkkk`: seeds 1 to 4, 24 epochs, and the same figure. Its regions are too small for slow hosts to step aside, so it overstates what those cost.

Both ran without settlement and greetings. With free CPU the large day took 0.56 s at the mean, and 1 of 96 epochs took over 1 s. So the tree itself is near its limit, and the tail comes with shared cores.

| Where the critical path's time went, mean ms | Shared | 840 real agents, no delay, 13 epochs |
| --- | --: | --: |
| A child finds out that its parents are dead | 175 | 0 |
| Parents wait for dead children | 159 | 208 |
| The root waits to revise | 120 | 110 |
| Relays wait between offers | 58 | 50 |
| Retries | 89 | 215 |
| A parent has the total, and has not been asked | 4 | 80 |
| The close, distance and run queues | 309 | 248 |

The real agents ran while the machine lost about half its CPU to other tenants. Their median first was 0.92 s, and no cell lost both parents.

## Each option by itself

| Option, on the shared day | Mean first, s | Over 1 s, of 96 | Worst, s | KB |
| --- | --: | --: | --: | --: |
| None | 0.96 | 30 | 2.29 | 9.0 |
| **Probe the next in line unless overloaded** | 0.90 | 17 | 1.85 | 9.0 |
| That, and no allowance for queues once one has answered | 0.88 | 18 | 2.04 | 9.3 |
| **Short gaps between offers unless overloaded** | 0.94 | 29 | 2.26 | 9.1 |
| Revise every 125 ms for prompt nodes, up to six versions | 0.96 | 31 | 2.53 | 9.7 |
| Stop waiting for a child whose twin has delivered | 0.96 | 25 | 2.35 | 9.1 |
| Stretch waits less | 0.94 | 30 | 2.28 | 9.2 |
| All of them | 0.80 | 10 | 1.47 | 9.7 |
| **As it ships,** with the changes for [the storm](the-storm.md) | 0.86 | 23 | 1.38 | 9.0 |

A node is *overloaded* if its replies are congested, or it is strained and its timers are over 150 ms late. As it ships, a strained node probes ahead only while it is under 50 ms late, for the reason below. A mean's standard error is about 0.03 s, so only the first option and the sum are told from chance.
The options gain more together, since a node that is quicker in one step otherwise waits in the next.

| Option, on the dense day | Mean first, s | 90th percentile of epochs, s | KB | Datagrams |
| --- | --: | --: | --: | --: |
| None | 1.63 | 2.85 | 9.5 | 43.7 |
| The two in bold above, and revisions every 125 ms | 1.56 | 2.37 | 10.8 | 49.3 |
| The two in bold, and [refunds](bugs/revisions-that-waited-for-a-token.md) | 1.83 | 3.00 | 9.7 | 45.4 |
| **Those, and revisions for prompt nodes every 250 ms, or a quarter of the epoch's age** | 1.48 | 1.99 | 10.1 | 47.5 |
| That, with the changes for [the storm](the-storm.md) | 1.53 | 2.35 | 9.9 | 47.9 |
| **That, and a leaf's first poll goes only to its lead** | 1.41 | 1.82 | 9.7 | 45.8 |

Twenty-four epochs cannot tell 0.1 s from chance. The datagrams are steady.

**The flag.** A large fleet has latecomers for 3 s after every close, so from its fourth version the root gathers for 1.2 s. A prompt node that missed the third waited for that too, which made the epochs of 2.2 s.
An offer now says whether all its nodes were late themselves: over 350 ms after the close, or behind a slow link. For any other the root revises soon, until 2.5 s.
An older agent ignores the flag and sets none, so its latecomers cost a mixed fleet up to four more revisions.

## On real agents

These had 700 agents on seven cores, no delay, and 4% crashing at each of eight closes. They are too few, and too small, to show the tail. The run of 2,900 was not repeated.

| | Median epoch's first, s | Worst, s |
| --- | --- | --- |
| 0.2.0, two runs | 0.47 and 0.45 | 0.78 and 0.78 |
| As it ships, one run between them | 0.46 | 0.68 |

A fleet of 180 in which every second agent was 0.2.0 held 8 epochs of 8, with pauses and crashes. [The storm](the-storm.md) has the runs of 100,000.

## What it costs elsewhere

| | Before | As it ships |
| --- | --- | --- |
| Starved day, seeds 1 to 8: whole epochs; median first; datagrams | 62 of 64; 1.09 s; 20.0 | 63 of 64; 1.07 s; 20.3 |
| Queue run, seeds 501 to 512: whole epochs; median first; median and worst KB | 72 of 72; 0.74 s; 6.2 and 8.1 | 72 of 72; 0.72 s; 5.9 and 7.3 |

## What failed, and wrong guesses

- **Revising sooner.** A version costs a slow core about 160 ms, so versions 125 ms apart queued behind each other. The slowest 1% got them later than before: 2.10 s against 1.88.
- **Probing ahead until a node is 150 ms late.** The starved day showed nothing, but `TestOneSlowHostSoonStopsHoldingUpTheFleet` failed in 8 of 8 draws: a slow host stayed out of every epoch. With 50 ms it failed in none of 16. The likely reason, not traced, is that the healthy hosts' probes kept it from catching up.
- **Ending waits sooner, and dropping the allowance for queues,** gained too little alone, and the storm's changes replaced the first.
- **That stand-ins' overlapping sums were a main cause.** A tree of five levels with three times the crashes took 0.61 s at the mean, and asking for nodes apart was 2 ms of it.
- **That waits for dead children were the tail.** They are the largest share of a usual epoch, but at 100,000 real agents the heads of regions had sent by 0.3 to 0.4 s. The rest was at the root.
- **A simulator with whole cells on one core.** A failover then made its own core late, and the mean was 1.29 s. Real cells are spread over hosts.
- **Polling later in a fleet whose totals come late** was not built. It would save two datagrams a leaf, and add up to 0.6 s where both parents die with the parts.
- **Two cures for slow links.** Where every link is 450 to 600 ms slower, a series shard ends short in 7 of 200 fleets, after three or four losses in a row at 2 s each. Sending the message in place of a probe gave 7 and 8. Fitting an offer's tries into the time before the freeze gave 5, and 9 of 16 fleets short behind a deep queue against 10. Neither ships.

## What is left

- Both parents of a cell can die after they have acknowledged its parts. The leaves find out when they poll, and first is then 1.0 to 1.4 s. By the odds that strikes a few epochs in 100 at 200,000 nodes.
- A round trip that was measured at a busy close is up to 100 ms, and a parent is given four of those before it is replaced.
- A part that misses the first total still costs at least 250 ms.
