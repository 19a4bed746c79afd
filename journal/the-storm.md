# Why do 100,000 agents have a storm after their first fault?

**The hosts were half idle, and the leaves were quick. The time went in waits that fed one another.** With those mended, 100,000 real agents held every epoch of two runs. With crashes, *first* was 1.05 to 1.65 s in seven epochs of eight in one, and [1.4 to 3.7 s in the other](#old-and-new-on-the-same-machines), so the targets are missed. [200,000 held none](#200000-agents), with one machine collapsed.

## The questions for a cluster

One machine holds 3,500 agents, with equal cores and no distance, and the simulator did not show the storm. [It does now](the-dense-day.md).

1. In which phase does an epoch with crashes wait, level by level, on hosts that lose CPU to other tenants? 10,000 agents on 16 machines can show that, and they try the scripts.
2. What do the root, its gateways and the regions' heads do in the storm? Only 100,000 agents have had one, on 160 machines.
3. Do the fixes remove it, on as many machines? Only if those hold are 200,000 worth running, on 256.
4. With 5,000 series, how do 10,000 agents of this release compare with 0.2.0's, in turn on the same 16 machines?

## Method

This is [the dense day](dense-days.md) with 625 agents on each machine of 8 cores, and their folders in memory. The 8 sites are 60 to 283 ms apart, and 10% of the datagrams between machines are lost.
At some closes 0.1% of the agents pause for up to 3 s, and at others 2% crash too. *First* is the slowest 1%'s wait for an answer that counts every prompt node.

[A patch](the-storm.patch) for e930e7f9 made each round note its messages, and write them out at its end if the node carried over 600 others, was counted late, or was in a sample. It also profiled the root.
A machine's time is from `/proc/stat`, every 100 ms. Each large run was made once, on machines of its own.

**The limit is [about 0.55 s](where-the-time-goes.md#method)** at any size.

## Where the time went

Times are seconds after the close: when half had finished, when 90% had, and the last. The last leaves and cells had been paused. The storm at e316995f was milder than 0.2.0's, where *first* had been 6.5 s or more.

| Phase | e316995f, calm | e316995f, stormy | e930e7f9, calm | e930e7f9, with crashes |
| --- | --- | --- | --- | --- |
| A leaf has sent its part | 0.02; 0.05; 0.28 | 0.02; 0.07; 2.04 | 0.02; 0.04; 0.13 | 0.02; 0.04; 2.32 |
| A cell's parent has sent its sum | 0.15; 0.26; 0.39 | 0.23; 0.40; 0.85 | 0.11; 0.17; 0.35 | 0.15; 0.19; 1.12 |
| A region's head has | 0.27; 0.36; 0.84 | **0.63; 0.98; 1.59** | 0.20; 0.24; 0.28 | 0.31; 0.41; 0.68 |
| A gateway has | 0.47; 0.49; 0.49 | **1.09; 1.68; 1.68** | 0.35; 0.36; 0.36 | 0.55; 0.74; 0.74 |
| A node has a first total | 0.72; 0.90; 1.47 | **2.77; 3.01; 3.92** | 0.60; 0.71; 0.98 | 1.26; 1.36; 2.33 |
| Its client has one with every prompt node | 1.18; 1.27; 3.92 | **5.24; 5.38; 12.22** | 0.63; 0.73; 1.19 | 1.29; 1.41; 2.10 |
| *First* | 1.39 | 5.71 | 0.82 | 1.65 |
| Up to the 90%, machines were computing | 25% | 25% | 23% | 22% |
| In the kernel | 19% | 24% | 17% | 20% |
| On disk | 0 | 0 | 0 | 0 |
| Waiting for the hypervisor; on the worst machine | 6%; 60% | 12%; 60% | 2%; 46% | 3%; 43% |
| Idle, waiting for peers | 50% | 40% | 57% | 55% |

The second run's machines lost less CPU, so some of the gain is theirs. No socket overflowed in these epochs.

## What the traces showed

| Cause | Evidence | Cure |
| --- | --- | --- |
| **The root waited for a lull that never came.** After a whole epoch, on a host with 50 ms of queue, it waited until no node had come for 170 ms. Among 100,000, a paused or restarted node comes back every few ms. | It had 96% at 0.58 s, and made its total at 1.96 s. So the first fault after a calm epoch was the worst. | It waits at most a third as long again as nearly all took. |
| **Everyone then searched,** at 2 s, and made bridges. | 70% of the nodes searched. The nodes that carried over 2,000 went from 80 to 286. | While a parent answers, only the 256 that are drawn search or make totals, until 4.3 s. |
| **Waits stretched in the next epoch.** A parent waited up to ten times the worst delay of the last 20 s for a dead child. | Gateways sent at 1.1 to 1.7 s, which set off another search. | Once three quarters are in, a parent waits at most half as long again. |
| **All nodes greeted all contacts** at the first total that lacked someone. | Strained nodes went from 13% to 26%. | Large fleets greet a few contacts a second between whole epochs. |
| **A new gateway learned of its role after the close.** | In the epoch of a new draw, whole regions climbed through cells, in offers of up to 130 KB. The first total came at 1.5 s. | Heads' greetings tell it before. |
| **A carrier or the deputy that had lost the last epoch's rolls was told new ones only against those.** | Up to 70,000 nodes had a total and did not know that it counted them, so they polled. | Carriers get the few keys that they lack. The deputy gets rolls against the parts that it holds too. |
| **Prompt nodes waited with latecomers** for the next revision, and a busy link's budget lost the last. | Parts that reached the root by 1.7 s were added at 2.8 s. | [Prompt nodes](prompt-nodes.md) |
| The root searched rolls key by key. | 22% of its time | [By runs](the-dense-day.md#the-roots-own-work) |

### What each cure gains by itself

Each has a simulated test, in `lab/faults/storm_test.go`. [The simulator's ablations](the-dense-day.md#what-feeds-the-storm) rank them.

| Test | Before | Its limit, which is met |
| --- | --- | --- |
| 18 of 200 nodes come back one by one: the first total | 1.91 s | 1 s |
| A dead child, and a remembered delay of 250 ms: the first total | 0.87 s | 0.4 s |
| The root of 1,200 is 3 s late: nodes that search | 1,120 | 600 |
| The first fault among 1,080: greetings | 44,543 | 5,400 |
| A new draw: gateways that send through their cells | Some | None |
| A restarted deputy of 1,120: nodes of which it knows nothing, four epochs later | 990 | None |

## Old and new on the same machines

**100,000 agents** ran once each on the same 160 machines. The worst machine lost 42 to 56% of its CPU to other tenants in the new run, and 40 to 68% in the old.

| | 6b3008b3 | be262857 |
| --- | --- | --- |
| Epochs that held | 24 of 24 | 9 of 10 |
| *First*, calm | 0.88 to 2.81 s, with a median of about 1.3 | 1.45 to 2.82 s |
| With pauses | 1.43, 2.84 | 1.81, 2.10 |
| With crashes | 2.43, 3.71, 2.28, 1.50, 3.27, 1.36, 1.65, 2.84 | 3.50, 3.99, 4.80, 3.90 |

With crashes a node of the new run sent 7.8 to 11.0 KB. All 320 reads of its minutes were exact and final. The old release had no storm on these machines, with 625 agents on each, as it had with 1,250.

**10,000 agents with 5,000 series** took turns on 16 machines, and every epoch held. These are the eight epochs with crashes of each run.

| | *First*, s |
| --- | --- |
| be262857 | 1.09, 2.50, 1.81, 2.96, 4.19, 1.17, 0.93, 1.12 |
| | 1.39, 1.86, 1.79, 0.99, 1.12, 1.17, 1.09, 1.41 |
| | 0.94, 1.60, 2.62, 1.99, 1.17, 1.29, 1.21, 2.32 |
| 9b68ee07 | 0.91, 1.07, 0.78, 0.83, 1.42, 1.60, 1.15, 1.46 |
| | 1.15, 1.15, 0.99, 0.93, 1.00, 0.94, 0.99, 0.98 |
| | 0.98, 0.87, 1.15, 0.96, 1.04, 1.68, 1.10, 0.97 |

A node sent 15 to 28 KB. Reads of `problems` had unheard nodes in 16 of 27 with the old release, and in none with the new. 9b68ee07 delayed a large fleet's rows, which 48246299 undid, and the runs were not made again. 49d829f did not run there.

**2,900 agents** took turns on one quiet machine. In epochs with crashes, 49d829f's *first* was 0.57 to 0.84 s, at 9 to 27 KB. 43bb4776's median was about 0.6 s, at 7 to 13 KB, but **5 epochs of 24 took 1.63 to 1.90 s.** That is not traced.

At 43bb4776 the crowded day held 16 epochs of 16, with *first* from 0.89 to 3.29 s, and 25 to 57 datagrams a node.

## 200,000 agents

These ran once, at 9700d2cb, with 782 on each of 256 machines. **No epoch of 24 held.** No sum or count was wrong.

**One machine collapsed at the start, and never recovered.** It was 96% busy, where the median was about 40%, and its agents took twice the CPU of others. Nearly all its writes came too late for their epochs.
So no answer could have every prompt node, and *first* has no figure. In 21 epochs the answer lacked about that machine's agents and no more, and in two it lacked 7 and 21 nodes. In one it lacked 39,222.
The machine was in the root's site, and the root's own machine lost a third of its CPU to other tenants.

| Phase, in the first epoch | Half; 90%; last |
| --- | --- |
| A leaf has sent its part | 0.03; 0.07; 9.15 |
| A cell's parent has | 0.17; 0.26; 4.28 |
| A region's head has | 0.47; 0.73; 1.00 |
| A gateway has | 0.93; 1.22; 1.22 |
| A node has a first total | 2.33; 2.52; 11.74 |
| Its client has the last | **12.14; 12.79** |

Until the 90% had a first total, the machines computed for 28% of the time, were in the kernel for 23%, waited for the hypervisor for 4%, and were idle for 46%. Once the draw had moved the root to another site, first totals were made at 1.3 to 1.7 s.

| What the traces showed | Since then |
| --- | --- |
| The collapsed machine's parts came in for 10 s, so revisions fell on the next close. Peers then disagreed on the last epoch's rolls, and gateways sent whole ones, of 264 KB. | A large fleet is revised at 8 s, and then only at 11.5 s. |
| Heads and the deputy took the root's spacing of revisions for a stall, and made rivals. Those go to every node whole. Totals took up to 19 KB a node. | They wait until the root's slot has passed. |
| The root waited 0.5 s for stragglers that never came. | It waits at most 0.25 s. |
| In five epochs 2,000 to 3,900 other agents ended on another answer. That is about as many as were killed at the next close, before the last revision. In 14 more, up to 13 did. | **Open.** The revision at 11.5 s is still made if parts come that late. |
| In the epoch that lacked 39,222, the root spent 6.5 s in the engine and made its first total at 7 s. It had not stepped aside. | **Open.** In other epochs the collector took 24% of its time, and looking for newcomers in every roll at each revision 11%. |
| A minute was exact for 255 readers of 256, and not `final` 150 s after its end, with nothing owed. | **Not traced.** The collapsed machine's rows are the likely cause. |

The three cures have simulated tests, but for the last, and have not run at this size.

**What stands in the way of 1.1 s at 200,000** is therefore not the tree's depth. It is one collapsed host, which keeps an epoch open for 10 s, and one root, whose work grows with the fleet and whose host is drawn blind.

## What was tried and dropped

- **Capping every wait for children,** in calm fleets too. On the cold and starved days the stragglers are alive, so that cost a revision: the median *first* rose by 13 to 25% on two seeds of each. The cap now applies only after an epoch that lacked nodes.
- **Greeting more slowly when a total lacks few nodes.** That would break promise 3 for a node whose only working link is from a holder that it has not heard of. Greeting ahead keeps the promise, and costs the same bytes, once. A fleet whose faults begin in its first minute still has the burst.
- **We first suspected the root's CPU and the regions' rival totals.** The root used 0.5 s of CPU in an ordinary epoch with crashes. No region made a total of its own in the first traced run, and the storm came all the same.

## A test that passes by its draw

6b3008b3 lets every node of a starting fleet search at 2 s. With it, `TestACrowdGetsThroughSeedsThatAreShortOfCPU` passes, and without it that fails: its count is 1,256 against 1,131.
Four other draws gave 1,352, 924, 1,103 and 1,473 with the change, and 1,492, 1,271, 1,396 and 1,495 without. **So no gain was shown,** and the test will fail again when another change moves its draws.

## Leads

- Every agent that has a watcher reads the history in each epoch of a fleet's first two minutes, for answers that it lacks. That was up to 4.5 KB a node. It was not traced further.
- Restarted nodes offer their idle parts until there is a total. That is a few offers a second at the root.
- A stand-in parent passes its new children's sums to its own, lower parents. They are added up in other batches on each level, and may then have to be asked for apart two or three times.
