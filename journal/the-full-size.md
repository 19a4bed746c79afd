# The full size

**Found by** the simulator, with up to 200,000 nodes.

Every figure here is simulated. CPU times are from a virtual machine that other work kept full, so they are rough.

## The problem

Peerstat is meant for 200,000 nodes, and the engine with rolls had never been run at that size. One attempt had not finished 10 simulated seconds after 9 minutes.
At 10,000 nodes the real day had a first of 1.99 s and a lag of 2.37 s, and on 25,000 real agents the busiest node sent megabytes of `state` messages after a cold start.

Profiles found only the first fault below. The others came from a build that lists each total as it is made, and the large messages of each epoch's busiest nodes.

## What was found

| Fault | How it showed | The change | Effect |
| --- | --- | --- | --- |
| A starting node asked for the two totals before its start, which did not exist. | At 25,000 nodes, the nodes that everyone knew first had 1,000 ties in each of two rounds, and went through them at every datagram. The engine took 41% of the CPU of the first 3 s. | A fleet with an empty ledger asks for no earlier total. | With the next row, the first 10 s cost about 7 ms of CPU a node, and cost 14. |
| A seed kept a transfer for each ledger that it sent in reply. | It had 2,400 at once, and scanned them twice at every datagram. | A short reply rides with the acknowledgement. | It has under 100, at 200,000 nodes. |
| The first total, in which every node is idle, cannot be revised. It was made afresh for each straggler, and each time every node was told its roll whole. | Five totals at 20,000 nodes, for 58 stragglers | Such a *headcount* tells no rolls, and is made again only if it lacks one node in 50. | At 10,000 nodes, that epoch's mean fell from 32 to 8 KB, and its busiest from 1.7 MB to 0.2 or 0.3. |
| In a large region each leaf was told 1,024 keys, and each gateway the whole region's. | The totals of a cold start cost 19 KB a node. | They are told their cell's. | With the row above, a fleet of 1,320 pays 2.6 KB a node for its first two totals, and paid 24. |
| A node that had sent 32 KB skipped revisions. In a large fleet that is every carrier. | The last revision was made at 2.5 s, and reached the slowest nodes at 3.9 s. | It skips only for a crowd, or under strain. Since b92dedd only strain counts. | At 10,000 nodes the lag fell from 1.47 to 0.48 s. |
| A root that had just restarted took over the bridges by which it had fetched the last total. It then held the whole fleet's parts, and waited for those bridges. | The first total came at 2.04 s. | A top that holds a majority is the root. Over 1,024 nodes go only to a bridge that has shown a total. | That epoch's first total comes at 0.58 s, and its mean fell from 22 KB to about 6. |
| Whole rolls travelled in the same message as the total. | At 200,000 nodes the first counted total was made at 0.76 s, and whole regions still lacked it at 2 s. They searched, and the bridges then moved 9 KB of rolls a node each second. | Rolls of over 96 KB follow the total. | No storm of searches, and at most 1 KB of `state` a node each second. The two runs had different days and seeds. |

A last rule tells a peer only what it has offered of a large roll, once the next epoch has closed. A node that restarted was told the rolls of both epochs in flight. The gain was not measured by itself.
A build with that rule at every size failed two fault tests of small fleets, which was not traced, so it covers only rolls of over 1,024 keys.

Two faults that have nothing to do with size came to light when the timings moved. A revision did not add its clones to `expected`.
And when the best twenty nodes of a large region died, nobody told the subtrees behind them that the total was lost, so the recount never came.

## Skipping revisions

This was meant to spare the busiest node. Each pair of runs has the same seeds, on the real day.

| Nodes | Skips | Lag | Mean | Busiest |
| --- | --- | --- | --- | --- |
| 1,000; seeds 9301 to 9306 | Past 32 KB | 0.51 to 0.88 s | 6.6 to 6.9 KB | 80 to 132 KB |
| | Only for a crowd, or under strain | 0.50 to 0.69 s | 6.5 to 6.9 KB | 80 to 114 KB |
| 10,000; seed 7100 | Past 32 KB | 1.47 s | 7.8 KB | 310 KB |
| | Never | 0.48 s | 7.9 KB | 181 KB |

A revision that is skipped is still sent, together with the next. So skipping saves only a datagram's envelope, and the child that is kept waiting polls.

## The simulator

Each event is on another node's memory, so the simulator mostly waits for the cache: a datagram costs 20 to 60 µs with its timers, with no function above 7%.
Huge pages saved 14% in one pair of runs at 5,000 nodes. The fixed collector target of 50% for large fleets is gone, in favour of `GOMEMLIMIT`.
No draw or result of the simulator changed.

## The result

These are runs of the real day with `--cost 100us --batch`. The largest is at c8af38c, and the others at ccd1d08. Every epoch was whole, and no answer was wrong.

| Nodes | Epochs; seed | First | Lag | Mean | Busiest | Datagrams |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 | 32; 9411 | 0.92 s | 0.77 s | 6.4 KB | 126 KB | 40 |
| 10,000 | 32; 9410 | 0.97 s | 3.45 s | 7.9 KB | 507 KB | 47 |
| 200,000 | 4; 9202 | 2.10 s | 3.64 s | 13.7 KB | 7.6 MB | 55 |

One epoch sets the lag at 10,000 nodes, and one with a cut at 200,000. In the two epochs of the largest run that had no cut, the lag was 1.0 s, the mean 11 KB, and the busiest node sent 2.1 and 2.8 MB.
The tenth busiest sent 0.5 to 1.9 MB in each of the four epochs, and the thirtieth 0.3 to 1.3 MB.

At 200,000 nodes the first total is made at 0.5 to 0.7 s, which is little later than at 10,000. But with 2,000 deaths around each close, some prompt nodes are usually left for the second or third revision, and revisions are spaced out. That is why first doubles.
Each revision also holds a hundred nodes or more, so it is nearly as large as a total. Totals and revisions are 62% of the bytes.

## Wrong guesses

- **That the simulator was at fault.** Its queue and network take under a tenth of the time. Everything that grew faster than the fleet was in the agent's own code.
- **That putting the first climb off was free.** A ladder widens its probes with the time since it was made, so it began at full width, with 240 datagrams a node. That time now runs from the first climb.
- **That a headcount need never be made again.** At 200,000 nodes the first had only 134,000 to 169,000, since many nodes were still joining. The next epoch then expected too few.

## What is left

[The mass stall](the-mass-stall.md) takes up the first two of these.

**A lost base still costs megabytes at the top.** When two nodes share no roll for the last epoch, as after a cold start or a restart, up to 1.6 MB goes whole. Most of that tells a child the very keys that it has just offered.
Since d4d8e23 those rolls are written against what the child has offered. The real day has not been run at 200,000 nodes since, but at 100,000 the busiest node still sent 11 MB in the first counted epoch.
Two things multiplied the cost in the run at 200,000. A poll that asks who is in the total makes the parent forget all that it has told. And a node that has the total but not yet its rolls takes all that it holds to be pending, and offers it again.

**A mass stall converges slowly, and at 100,000 nodes it breaks promise 3.** The nodes are back by 3.3 s, and from 10,000 nodes up the last revision comes after 6 s. At 10,000 nodes the total lacked 638 nodes at 3.9 s, and then 274, 128, 33, 25, 1 and none.
The likely cause is that two parents add the latecomers up in different batches, which overlap, and each request for nodes apart goes down the whole tree and back.

| Nodes | Commit; seed | Counted | Versions | Lag | Mean | Busiest |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 | ccd1d08; 9421 | All | 2 | 1.05 s | 12 KB | 262 KB |
| 25,000 | ccd1d08; 9422 | All | 7 | 3.35 s | 21 KB | 1.8 MB |
| 100,000 | fa72954; 9423 | **99,703** | 43 | Never | 60 KB | 32 MB |

The command is `bench --day stall --epochs 1 --cost 100us --batch`. The last run was not traced, and it has d4d8e23, which changed how latecomers go up. With that change, at 323dafc, 25,000 nodes on the same seed were all counted, with a lag of 3.0 s and a mean of 16 KB, and 10,000 took three versions. So the size is the likelier cause. The stall has not been run to its end at 200,000.

**Three seeds cannot welcome 200,000 nodes at once.** Each has a link of 100 Mbit/s and tries to send 350 MB in the first epoch. The tables fill after about 12 s, so the first two counted epochs still have an unsettled tree and whole rolls.
