# Why does a large fleet wait two seconds for its first answer?

*First* was about 1.9 s from 50,000 simulated nodes up, against a target of 1 s and a floor of about 0.6 s.
**The cause was slow failover, and one rule removes most of it:** a silent parent is replaced as soon as the next in line has answered a later probe.

All figures are simulated, with `--cost 100us --batch` unless they are of the queue, starved or dense runs.

## The large day

One late node delays the whole fleet. A parent fails around a close with odds of 1.1%, and a cell has about 14 nodes. So at 400,000 nodes 3.4 cells lose both parents at each close.
`bench --day large` aims that many double failures at 2,000 nodes. Its slowest epochs took 1.7 to 2.7 s at 3fb2ccd1, where 50,000 and 200,000 nodes had taken 1.85 and 2.10 s.

Those cells are over 1% of so small a fleet, so its figure is each epoch's wait for nine nodes in ten. It lacks the deeper tree, and the worst luck among 600 single failures in each epoch.

## Where the time went

A tracing build printed each epoch's critical path, and every change to a late node's parents. It is in [the patch](the-tail.patch), with a switch for each option.

| Cause | Cost |
| --- | --- |
| One parent is dead, and is to be replaced only after 600 ms. The other takes the parts, waits for its mate, and dies. The leaves find out when they poll. | 850 to 1,100 ms |
| **A peer is silent only after ten times the node's own lateness.** A cell's retries and probes make its shared core 20 to 50 ms late. | 200 to 500 ms |
| The parts then meet a gap between offers on each level. | 100 to 550 ms |
| They miss the first revision, and the next is further off. | 170 to 350 ms |
| The root waits for a dead gateway, since nobody else has that one's own part. | 170 to 250 ms, in one epoch of ten |
| A stand-in of the last epoch waits for children that have restarted and gone back. Its own part then comes after its parents have stopped waiting. | A revision |

The second row was not known before. It also defeated the first cure, which replaced a parent at once only on a host that showed no queue: the failover itself made one.

## The rule

Lateness is a guess at how long an answer may still take. A probe measures it. Once a parent is in doubt, its child probes those next in line, as it did for the best parent alone.
If one answers, no queue at the node or on its link explains the silence. The parent is then given up after its timeout and 80 ms, or three round trips if that is longer, whatever the lateness, and whether or not the other parent lives. TCP's RACK detects loss in the same way.

In a queue the probe waits too, so the rule needs no threshold for a calm host. A strained node sends no such probes, and keeps the long waits.

## Each option by itself

The large day has seeds 11 to 14, with 12 epochs each. The queue run is `--day loss --nodes 200 --epochs 6 --capacity 6000`, and gives the median epoch's first, and the median and worst runs' KB.
Every row has the shared sweep, and every epoch of both was whole.

| Option (switch) | Over 1 s, of 48 | Over 0.8 s | Median; worst, s | Queue: s; KB; worst KB |
| --- | --: | --: | --- | --- |
| None | 22 | 26 | 0.92; 1.92 | 0.73; 6.4; 9.8 |
| **The rule** (`rack`) | **2** | 9 | 0.61; 1.11 | 0.76; 6.9; 16.1 |
| **Wait by one's own level** (`ghost`) | 20 | 26 | 0.84; 1.85 | 0.75; 6.9; 9.2 * |
| **Offers at most a sixteenth of the epoch's age apart** (`gap`) | 20 | 24 | 0.83; 2.12 | 0.77; 7.2; 17.4 * |
| A gateway's own part goes ahead (`gate`) | 22 | 27 | 0.87; 2.19 | 0.91; 6.8; 27.7 * |
| The three in bold | 1 | 10 | 0.59; 1.01 | 0.73; 6.7; 11.5 |
| **Those, and 60 ms for a gateway whose regions are in** (`grace`) | 1 | 7 | 0.58; 1.01 | 0.75; 6.8; 11.5 |
| Those three and `gate` | 1 | 3 | 0.56; 1.01 | 0.83; 7.2; 11.6 |
| That, and the next in line retests its parents and warns its cell (`watch`) | 1 | 3 | 0.56; 3.26 | 0.96; 7.6; 18.1 |
| That, and more parity on the trunk (`twice`) | 0 | 2 | 0.54; 0.86 | |

\* Seeds 501 to 512, on which *none* gave 0.73; 7.1; 9.8. The other rows have 501 to 524.

What is in bold ships. `ghost`, `gap` and `grace` gain little that 48 epochs can show. Each ends a wait that traces showed on the critical path.

These were tried on fewer runs:

| Option | Large day | Queue: s; KB; worst KB |
| --- | --- | --- |
| Replace at once on a host with no queue (`custody`) | 2 of 36 over 1 s, against 16. Median 0.76 s. | 0.78; 6.8; 10.4 |
| Always replace at once (`custody0`) | | 0.88; 7.3; 18.0 |
| No backoff before any peer has answered (`pace`) | | 0.81; 7.1; 14.4 |
| The first revision after 150 ms (`revise`) | | 0.74; 7.1; 11.8 |
| Three parents, on ac96335f | 0 of 36, against 17, for a quarter more bytes. The starved day took 1.55 s against 1.08. | 12.5 KB against 6.6 |

## Fewer bytes

**The sweep.** A large total always lacks someone, so every node swept in every epoch. Once a total has nine tenths, about 256 nodes do. In epochs with no cut, searches fell from 10 datagrams a node to 2 at 2,000 nodes, and to 0.5 at 16,000.
Fleets of up to 256 nodes are unchanged. The price is paid by a cell whose parents both die after the first total: it gets the revisions only when it checks in, at about 7 s.

**Revisions.** Latecomers of a large fleet come without a lull for 3 s. The root gathered for 150, 300, 600 and 1,200 ms, and now leaves out the 600. By the timings that makes five versions at 200,000 nodes and not six, and brings the last sooner.
It was not measured at a size where it applies. Gathering for 2.4 s would save another, but regions' heads make totals of their own after 2 s.

## Before and after

These have the same seeds on both sides. *After* has all that ships, but for the three round trips of a far parent.

| | 3fb2ccd1 | After |
| --- | --- | --- |
| Bad day, 1,000 nodes, 4 runs of 24 epochs: first | 0.77 to 0.90 s | 0.62 to 0.75 s |
| Its mean | 8.1 to 8.2 KB | 6.8 to 7.0 KB |
| Dense: 1,872 nodes at 400 µs, 156 to a core, 10 runs: median epoch's first; whole epochs | 1.99 s; 57 of 60 | 1.80 s; 58 of 60 |
| The median run's p99 | 3.21 s | 3.31 s |
| Starved day, 6 runs: median epoch's first; whole epochs | 0.96 s; 42 of 48 | 0.93 s; 43 of 48 |
| Of 1,650 fresh schedules (`mixed`, `sites` and `slow`): broke promise 3; did not converge outside its terms | 1; 1 | 0; 0 |

With the three round trips, 36 queue runs had every epoch whole. Their median p99 was 1.06 s against 0.93, and their mean 6.8 KB against 6.4.

**As it ships, at 00b26cd9, 4 of the large day's 48 epochs took over 1 s,** and the median 0.66 s. The worst took 2.5 s, and the others 1.01 to 1.18 s. The mean was 9.3 KB.
That is worse than the table's row, which has other losses and lacks the three round trips and [the greetings to every contact that a total may lack](cheap-joining.md). I did not tell those causes apart.
Three of the four began on the shared cores of small regions, whose waits were stretched by 45 to 230 ms for each exchange. In the worst the leaf was strained, so the rule was off. In the fourth both parents died with a leaf's part.

The large day at 16,000 nodes ran once, for 10 epochs, with `gate` and `watch` too. First was 0.95 s, and 0.52 s at the median. The mean was 8.8 KB, and the busiest node sent 0.26 MB.

## What failed, and wrong guesses

- **All the cures together were worse than `custody` alone:** 10 of 48 epochs over 1 s. Every leaf in doubt warned its whole cell, and those probes made the core late. That is how the cost of lateness was found.
- **The rule for far or queued parents.** Those have had only two tries by their timeout. Behind the queue the median run's p99 rose from 0.93 to 1.46 s.
- **The rule only for parents within 60 ms.** That gave 1.10 s, but round trips on busy cores pass 60 ms too, and 5 of 48 epochs of the large day took over 1 s.
- **That a node can tell a calm host from the queue run.** Parents are timed only at closes, so the queue is part of their usual round trip, and `Queueing` shows little. Options that were guarded by it did their harm anyway.
- **`gate`, for the third time.** It is the best cure for usual epochs, and again slowed the queue run. A likely reason, not traced, is that a gateway's early offer meets the queue with a timeout that was learned without one.
- **That both parents dying with the parts needs a watchdog.** By the odds it strikes one epoch in 30 at 200,000 nodes, but it showed in only one of the slow epochs that were traced, and cost 1.01 s.
- **That a root's successor may trust any bridge.** The new timings made a test meet an old fault. A stripe lent the headline a bridge to the successor's own child, whose way led to the dead root, and a latecomer waited 3.2 s. Such a bridge is no longer lent.

## At 200,000 nodes

One run of the real day at a90910eb, on seed 6401, took 700 s on 32 cores and 100 GB. Every epoch was whole. **First was 1.035 s,** where it had been 2.10. The mean was 13.5 KB.

| Epoch | Totals were made at, ms | First | Mean | Busiest |
| --- | --- | --- | --- | --- |
| 3, in a cut | 595, 857, 1,172, 2,383, 3,575 | 1.05 s | 17.2 KB | 5.2 MB |
| 4, in a cut | 541, 797, 1,127, 2,350, 3,557, and two after 7 s | 1.04 s | 12.9 KB | 2.4 MB |
| 5 | 608, 869, 1,181, 2,407, 3,610 | 0.77 s | 10.3 KB | 0.5 MB |

A total takes 160 to 240 ms to reach 99% of the nodes. So an epoch meets 1 s if the first total has every prompt node, and just misses it if one needs the revision, which is 250 ms later.
Totals and revisions are 46% of the mean. The busiest node's bytes in a cut are offers, which I did not trace.

**Revising sooner does not help.** With gaps of 125 ms until 0.8 s, 10 of the large day's 48 epochs took over 1 s, against 8, and the mean rose from 9.3 to 9.9 KB. The medians of the four seeds were 0.61 to 0.66 s, against 0.56 to 0.86.
In the slow epochs a prompt node needed the third version or a later one, so the failover is late, and not the root. Three epochs are too few to show that tail at 200,000 nodes.

## What is left

- That case still waits for the leaves' poll, at 0.9 s.
- A part that misses the first total costs at least 250 ms more, so the slowest epochs lie around 1 s.
- The rule does nothing on strained hosts.
- The root still waits its whole time for a node that stood in for a gateway in the last epoch, and has since fallen silent.
- With 1,000 nodes, a gateway's wait for a region that has just been cut off keeps the slowest epochs over 0.6 s.
