# Settling on busy hosts

## The problem

The audit's deploy of 1,000 labelled agents, on 90d457d and a shared machine, counted nothing twice, but its windows never healed. Three minutes after the deploy they were owed up to 13,104 node-epochs, calm minutes too.
Windows by region timed out. A node's mean rose from 130 KB an epoch to between 500 and 900 KB, and the busiest sent 50 MB.

The agents' row files showed where the rows had stopped. These are the weights of slice 0 for one calm minute, over a minute after its end, taking the heaviest copy of each row on any disk:

| Processes | Clusters | Blocks | Regions | Groups | Fleet |
| --- | --- | --- | --- | --- | --- |
| 35,945 | 35,945 | 35,801 | 35,190 | 31,024 | 14,796 |

So nothing was lost, and the top two levels were behind. Even the first minute, four minutes old, had only 6,864 of 12,617 in the fleet's row. The calm minute's live rows had 1.8 copies each, where a maker and five keepers make six.

## The causes

1. **A strained node sent 2 KB a second.** Two timers that are 50 ms late make a node strained for 20 s, so on a busy host it is nearly always so. Each node made a row of 33 KB a minute, and one of the fleet's had up to 213 KB. A keeper was given far more than it could pass on.
2. **Each round began with the lowest shelf,** and was full at 256 KB. With a backlog, the shelves above never had a turn.
3. **A strained node never probed a keeper that it had passed over.** In a deploy every keeper is passed over once.
4. **A read fetched every series of its metrics,** though the reader wanted one total for each region, or five statuses.
5. **Work went on after its reader had gone.** A keeper's reply had 8 s from when it was ready, and more while it flowed. A window was also fetched ahead of knowing which minutes the keepers had, and again if that was not all.

The first three were found by reading the code beside that table. Each now has a scripted test in `settle/pace_test.go`.
A window whose minutes have not settled is read from live answers, which by region is the costliest read there is, and those replies go before rows. That is the likely source of the 50 MB, but the record has no bytes by kind.

## The pace

| Option | Outcome |
| --- | --- |
| A higher fixed rate under strain | Not tried. Strain cannot tell a busy host from one that is collapsing, and every cure that sends more has made the second worse. |
| Charge a small request less | [Tried before](settlement.md). It helps small rows only. |
| Rest for as long as the last round took | Not tried. It takes a fixed share of a host that has none to give. |
| **Follow the live answers** | Kept. |

The rate of a strained node is 16, 128 and then 256 KB a second while each answer comes within 3 s of its close, and counts a majority and 90% of the one before. After any other it is 2 KB again.
The live answer is what the pace exists to protect, and every node has it for nothing.

Of three simulated schedules with about 60 nodes on one core that failed to heal in two minutes, the pace and the turns together healed two (`fuzz --mode settling`, seeds 40468 and 101611). The third, 100573, passed after later changes, and why was not traced.

Whole epochs of 40 on the starved day, with seeds 7701 to 7705:

| | 25870f5 | With this pace |
| --- | --- | --- |
| No labels | 36 | 37 |
| 100 series a node | 35 | 35 |

## The reads

A read names the labels of its `by` and `match`, and the keeper adds up the series that differ only in others.
These are megabytes in 30 s for 109 simulated nodes in 40 regions on a calm day, with the audit's writes and its 40 readers, in the half minute after a minute's end and in the one after that:

| | Every series | Only the labels asked for, and no early fetch of a new minute |
| --- | --- | --- |
| Keepers' replies, in all | 48.2, 52.4 | 14.1, 20.9 |
| Those of the busiest node | 14.4, 16.5 | 3.3, 5.1 |
| Rows | 33.5, 31.0 | 34.6, 31.1 |
| Live series for watchers | 45.3, 47.6 | 45.7, 47.9 |

The first version left a window's live ends with all their labels. A random test showed that the two kinds of series could then pass the limit together, and fold groups that had been exact. The ends are now made as coarse as the middle.

## On real agents

| Run | Outcome |
| --- | --- |
| The same plan with 60 agents in 10 regions, on three cores that other work kept full | Every window was exact, and no read got 429. It was not run before the change. |
| 1,000 agents, on df6fbcf9 | Windows did not heal, and nothing counted twice. The machine was overloaded throughout: answers took 8 s before the deploy, the audit's proxy ran up to 9 s late, and no epoch's median wait was under 3.3 s. By the rule, strained nodes then yield. |
| 1,000 agents, on 491931f3 and a quiet machine | Windows were exact in all 38,132 checks, and nothing was owed from 60 s after the deploy. |
| 250 agents, on 8ea6d464 and seven shared cores | Windows were exact, and nothing was owed from 55 s after the deploy. |

Each is one run. The third still had 789 violations, none of them a wrong figure:

| Violations | Cause |
| --: | --- |
| 693 | Stops took over 3 s. The CPU was 20 to 35% idle, while up to 970 threads waited to sync the one disk. |
| 86 | Stripes were short or late, or a window lacked an epoch. Each said so. |
| 9 | Writes were refused after a stall of 9 s. |
| 1 | A read got 429. One that is abandoned keeps its memory until the node has finished it. |

## Answers that hover at the limit

In a later run of 1,000, answers were whole again 40 s after the deploy, but took 2 to 5 s for two more minutes. Each one over 3 s put a node back to 2 KB a second.
Rows also gave way to every reader, without end, and windows that had not settled were read from live answers, which costs more. At the end the disks had fleet sums of 96% or more of the deploy's minutes, while readers were told that up to half was owed.

An answer is now timely within 6.5 s, which changes nothing for epochs of 5 s or less. Rows give way to readers for at most 5 s. The two were not measured singly.
With 170 agents on four cores, the deploy's first minutes owed nothing from about epoch 20 before, and from 16 after. Each is one run, beside other work.
On the starved day, seeds 88101 to 88105, 35 of 40 epochs were whole both before and after, and 35 with series. 25870f5 had 37 and 35.

These are all the runs of `one-machine-deploy-1000` from that work, with `--nice 10` and data in memory. Other work shared the 32 cores in each. None counted a write twice.

| Build | Cores that the agents got | Windows two minutes after the deploy |
| --- | --- | --- |
| Before | 4 to 9 | Short, and said so. No epoch was whole after the deploy began. |
| Before | 14 to 21 | Short, and said so. 61 of 83 reads failed. |
| ef725786 | 6 to 12 | Short, and said so. 31 of 66 reads failed, and answers still took 10 s at the end. |
| ef725786 | 12 to 19 until it had healed | **Exact** in all 111,981 checks, and all 293 reads were served. |

Two more were ended in their first minutes to free the machine, and not judged. So the aim of three exact runs is not met.
The exact run still broke promises of the live answer: four epochs of the deploy were short, 1,155 of 2,659 checks of a stop failed, and so did 7,849 of status and coverage, which were not traced.

## Wrong guesses

- **That the simulator would show the fault.** With the audit's load and its deploy, but no cost for CPU, no node is ever strained.
- **That the product wrongly called a histogram incomplete on two nodes.** All the audit's OTLP exporters had one `service.instance.id`. In both epochs, one's start was another's end to the microsecond, which is how the fleet finds a process behind a load balancer. Each now has its own.

## What is left

- A strained node whose answers all take over 6.5 s stays at 2 KB a second. Its rows wait on its disk, and windows say that they are owed.
- Above the region, keepers are spread over regions and not over nodes. A region of one node held 70 shelves of groups.
- A deploy moves many rows to stand-ins: 147 and 196 MB in its two half minutes, among 175 simulated nodes.

## What catching up cost short epochs

The starved day has epochs of 10 s, and showed no harm. With epochs of 5 s it did: twelve nodes on one core, each event 5 ms, and a stall of 10 s. These are whole epochs of 560, over seeds 1 to 40.

| | Whole |
| --- | --: |
| 25870f5 | 475 |
| Before final answers became rows | 470 |
| With those rows | 434 |
| And with the earned rate | 376 |
| "Timely" in proportion to the epoch, not 3 s | 407 |
| And no unasked refill of the history under strain | 454 |
| And no comparing of answers under strain | 461 |
| Both of those only while answers are late too | 451 |
| Both under strain, with "timely" a tenth of an epoch | 463 |
| And no early row from a strained node | 466 |

The last two gain little, and cost slower healing and a closed epoch on one disk. Our first guess was that early row: without it alone, 420 were whole. A bisection then found the refill.
We kept the steps up to 461, and the following one makes it 458.
A node whose answers are late no longer sends the early row: behind a shared queue it raised settlement from 1.24 to 1.68 KB a node and epoch. So its closed epochs depend on its disk for longer.
With epochs of 10 s the same fleets had 557 whole, at 25870f5 and before these changes.

The other 17 were the cost of the rows themselves: with none sent, the loss goes. A node whose answers turn late now sends none for 30 s, which lets a short overload pass. That gives 468.
Forty seeds cannot tell such variants apart, so these are of 5,600 epochs, over seeds 301 to 700.

| | Whole |
| --- | --: |
| 25870f5 | 4,756 |
| No row is ever sent | 4,757 |
| **The pause** | 4,705 |
| With at most four requests open | 4,721 |
| With queued rows withdrawn at the pause | 4,711 |
| With two timely answers needed to end it | 4,710 |
| With those three | 4,744 |

We kept only the pause, which on seeds 1 to 300 won back 71 of 113 epochs. The rest are three more rules for under 1% of the epochs, so starved fleets with short epochs remain 1% behind 25870f5.

A strained node whose answers are timely sends each closed epoch's row, whatever its size. It used to keep any of over a datagram until the minute's end, so a lost disk could take a minute of writes from a node that looked well.
