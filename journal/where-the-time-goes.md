# Where does the main job's time go?

**200,000 real agents ran for the first time, and no epoch was whole.** They never collapsed, and calm epochs counted 87 to 99.9% of them. 20,000 held 21 epochs of 24, where ac96335f held 6 on other machines.

## The questions for a cluster

One machine holds 3,500 agents at most, with no distance between them. So these needed many machines:

1. With fixed budgets and cheap joining, do 20,000 agents that start together hold their epochs?
2. In which phase does an answer wait, and what are the machines doing meanwhile?
3. If 20,000 hold, what stops 200,000?

## Method

This is [the dense day](dense-days.md), with 24 closes. Each virtual machine has 8 cores and 1,250 agents, with their folders in memory. The 8 sites are 60 to 283 ms apart, and 10% of datagrams between machines are lost.
All agents start within 10 s, 80 s before the first epoch. The driver and the network's tunnels share the agents' cores. Each size ran once: 20,000 on 1e227178, and 200,000 on c5faeb1e with a seed in each site.

Phases are from `/v1/trace` on every second agent, and from every agent's stream. A machine's time is from `/proc/stat`, every 100 ms. An agent's is from `schedstat`, on one in 25.

**The limit is about 0.55 s at either size.** The best place for a root is 0.22 s from the farthest site, there and back. One of the 14 crossings is lost in three epochs of four, and a retry costs up to 0.22 s more.
A minimal Go agent takes 0.7 ms of CPU at a close, which is 0.11 s for the 156 on a core.

## The table

Times are seconds after the close, in the calm epoch 14: when half had finished, when 90% had, and the last.

| Phase | 20,000 | 200,000 |
| --- | --- | --- |
| A leaf has sent its part | 0.04; 0.12; 0.46 | 0.07; 0.19; **11.0** |
| That is acknowledged | 0.15; 0.23; 0.51 | 0.20; 0.34; **13.7** |
| A parent has sent its last sum | 0.21; 0.39; 0.89 | **5.2; 10.5; 12.0** |
| A node has a first total | 0.81; 0.93; 1.50 | **3.3; 3.8**; 10.5 |
| It has one with every prompt node | 1.13; 1.31; 3.86 | Never |
| Its client has its last answer | 1.19; 1.39; 3.86 | 11.9; 12.4; 22.6 |
| *First*, the slowest 1%'s wait | **1.49, or 2.7 times the limit** | **No whole answer.** It counted 197,405. |

| What the machines did | 20,000, up to the 90% | 200,000, in the first 4 s |
| --- | --: | --: |
| Computing, in programs | 35% | 30% |
| In the kernel: waking threads, and sending | 21% | 29% |
| On disk | 0 | 0 |
| Waiting for the hypervisor | 4% | 12% |
| Idle, waiting for peers | 39% | 28% |

At 20,000 a sampled agent waited 1,160 ms for its answer. It was on a core for 4.3 ms of that, and its threads spent 359 ms in the run queue.

## Why the last were last

**Slower machines, at both sizes.** At 20,000, 95 of the last 100 agents to send were on one machine, which lost 38% of its CPU to other tenants just then. In epoch 21 it was 78 on another, which lost 24%.
At 200,000 the median machine lost 10% after a close, and the worst 44%. In epoch 21, six machines that lost 38 to 58% had 663 of the 829 traced agents that sent after 0.8 s.
Their drivers starved too. The worst tenth of the machines had over half of the 52,285 failed writes, and an epoch with one failed write cannot hold.

**Everyone then waits for those.** Half of the parents were still passing on latecomers after 5 s. The tree ignores machines, so a slow machine has parents of healthy agents on every level.
Leaves had all but finished at 0.34 s, and the first total came at 2.8 s. I did not trace that gap level by level.

**Retries feed the load.** 82% of agents at 20,000 sent an offer more than once, where loss explains under a fifth. An acknowledgement takes 0.1 s on a busy host, which must be more than the first timeout.
At 200,000 an agent sent 70 to 90 datagrams and took 25 ms of CPU in a calm epoch, against 21 and 11 ms at 20,000. Totals were the largest part, at 7 to 13 KB, and the busiest sampled node sent up to 3.6 MB.

## The whole runs

| | 20,000 | 200,000 |
| --- | --- | --- |
| Epochs that hold | 21 of 24 | 0 of 24 |
| The others | Two left 2 and 18 agents on an earlier answer. The one after the busy hosts lacked 280. | With crashes, 149,003 to 195,483 were counted. On the busy hosts 55,248 were. |
| First in calm epochs; with crashes | 1.3 to 4.4 s; 2.1 to 7.1 s | |
| Answers that could be recomputed | 738,705, all right | None. No sum or count was too high. |
| Reads of settled minutes | 28 of 32 exact and final. Four took over 12 s. | 278 of 320 within what was confirmed or in doubt, and none final. 42 failed. |

With a first form of [the cheaper agent](a-cheaper-epoch.md), the same 16 machines held 20 of 24. Three of its four misses came while one machine lost half its CPU, or just after.

## What to do next

1. **Move work off slow machines.** A starved node should not be drawn as a parent, and a child should leave one that is late for its standby.
2. **Time retries by the acknowledgements at the last close,** and not by those of a calm moment.
3. **Send fewer totals.** Five versions of a 40-region total are the largest cost.
4. **Give each agent less to do at the close.** 156 agents at 4.3 ms are 0.67 s of each core, which is over the limit by itself.
5. **Give the driver cores of its own,** or no run of this size can hold.
