# The dense days, and timings against earlier commits

These are real agents. [Performance](../docs/contributing/performance.md#the-dense-day) describes the day, and has the latest runs. [Replacing the engine](replacing-the-engine.md#the-dense-days) has the first ones.

## On 40 machines, up to 78fb152

| | 25,000 agents | With 1 labelled series each | With 200 labelled series each | 50,000 agents on the same machines |
| --- | --- | --- | --- | --- |
| Commit | `158affb` | `143ce02` | `deb1be2` | `4e0ce46` |
| Epochs that hold | 16 of 16 | 16 of 16 | **15 of 16** | **15 of 16** |
| Failed writes | 1 | 0 | 2,576 | 2,749 |
| The first two epochs: first | 0.97 to 1.06 s | 0.93 to 1.03 s | 1.01 to 1.16 s | 1.44 to 1.46 s |
| Their mean; datagrams; CPU | 3.8 to 4.1 KB; 17 to 21; 7 to 9 ms | 5.2 to 5.9 KB; 18 to 23; 9 to 10 ms | 7.5 to 8.2 KB; 28 to 30; 12 to 13 ms | 4.1 to 4.5 KB; 17 to 20; 7 ms |
| With crashes: first | **1.1 to 3.3 s** | **1.3 to 4.1 s** | **2.4 to 4.4 s** | **2.0 to 7.4 s** |
| Datagrams | 36 to **57** | 38 to **64** | **51 to 82** | 32 to **102** |
| CPU | 13 to **17 ms** | 14 to **21 ms** | **18 to 23 ms** | 11 to **21 ms** |
| Mean | 7.4 to 12.5 KB | 10 to 18 KB | 12 to 20 KB | 6 to 33 KB |
| Busy hosts: first | 7.0 s | 4.6 s | 12.3 s | 11.0 s |
| Busiest in any epoch, among every fourth agent | 2.2 MB | 0.8 MB | 1.7 MB | 6.7 MB |
| Resident memory, mean | 20 MB | 20 MB | 20 MB | 20 MB |

49d829f held 14 of 16 on those machines, with a first of 1.1 to 1.8 s, 120 to 149 datagrams and 33 to 36 ms amid crashes.

## On fewer machines

No 40 machines could be had afterwards. Each machine below has five regions of its own. The figures are for the four epochs with crashes.

| Machines; agents | Commit | Series | Epochs that hold | First | Datagrams | CPU, ms | Memory, MB |
| --- | --- | --: | --- | --- | --- | --- | --: |
| 6; 3,750 | 49d829f | 0 | 16 | 0.68 to 0.83 s | 44 to 53 | 17 to 21 | 14 |
| | 323dafc | 0 | 16 | 0.50 to 0.82 s | 21 to 25 | 7 to 8 | 20 |
| | 323dafc | 1 | 16 | 0.52 to 1.07 s | 21 to 29 | 8 to 9 | 20 |
| | 323dafc | 200 | 15, with one failed write | 0.50 to 0.86 s | 33 to 42 | 9 to 11 | 20 |
| 19; 11,875 | 49d829f | 0 | 15, with 87 failed writes | 0.89 to 1.08 s | 99 to 121 | 26 to 31 | 16 |
| | 9ef6f90 | 0 | 16 | 0.72 to 0.86 s | 31 to 46 | 9 to 11 | 21 |

**The short stripe in the first epoch** came back at 3,750 agents, on 3 readers of 12. We had guessed that they missed a revision, but their traces showed the whole stripe's outline seven seconds earlier.
A first read fetches all layers side by side, and returned as soon as it had the first. It now waits for those that it knows of, and at 11,875 agents all 12 readers were whole.

## 1,000 processes, timed alternately

Each pair ran alternately on one machine of 32 cores, with its own commit's lab. The figures are the wait at p99, in seconds.

| Day | Earlier commit | Its runs | 323dafc's runs |
| --- | --- | --- | --- |
| Bad, seeds 9501 to 9503 | 49d829f | 0.85, 0.60, 0.61 | 1.02, 1.22, 1.28 |
| Bad, the same seeds | c5aead8 | 2.82, 1.59, 1.28 | 2.90, 1.58, 0.76 |
| Ordinary, seed 9500 | 49d829f | 0.36, 0.33, 0.34 | 0.46, 0.36, 0.33 |

On the bad day the engine is still twice as slow as 49d829f's, on 6 KB against 8. Its worst epoch was each time the first that was measured, and the lab's relay ran 77 to 328 ms late, against 5 to 10. We did not find why.
The machine waited for its processors during the second row, which therefore shows little.

On the same 3,000 fresh schedules, promise 3 broke 7 times at 70a38ce, and 14 times with c5aead8's engine, whose lab gave no verdict on 9 more (simulated).
On the starved day's seeds 9760 to 9769, 49d829f had 70, 80 and 72 whole epochs of 80, against 70, 80 and 80.

## On 19 machines

Each column is one run at commit `9ef6f90`, and a range is over its epochs of that kind. No answer was wrong in any run.

| On 19 machines | 11,875 agents | With 200 labelled series each | 25,004 agents |
| --- | --- | --- | --- |
| Epochs that hold | 16 of 16 | **15 of 16** | **15 of 16** |
| Failed writes | 0 | 39 | 640 |
| The first two epochs: first | 0.68 to 0.69 s | 0.44 to 0.61 s | 0.93 to 0.97 s |
| Their mean; datagrams; CPU | 3.2 to 3.6 KB; 12 to 15; 4 to 5 ms | 5.4 to 5.9 KB; 18 to 20; 6 ms | 2.9 to 3.1 KB; 11 to 13; 4 ms |
| With crashes: first | **0.72 to 0.86 s** | 0.63 to **1.08 s** | **0.83 to 1.86 s** |
| Datagrams | 31 to **46** | **42 to 62** | 28 to 40 |
| CPU | 9 to 11 ms | 11 to 13 ms | 8 to 9 ms |
| Mean | 5.3 to 7.7 KB | 9.6 to 11.8 KB | 5.2 to 7.0 KB |
| Busy hosts: first | 2.1 s | 2.3 s | 5.1 s |
| Busiest in any epoch, among every fourth agent | 0.2 MB | 3.9 MB | 0.7 MB |
| Resident memory, mean (target 16 MB) | **21 MB** | **22 MB** | **21 MB** |

The epoch that does not hold is the one after the busy hosts, whose readings are written while they are busy. It lacks the readings of 33 nodes in one run and 536 in the other, a little under the number of failed writes.

Twelve agents also read the labelled counters of each epoch, 9 s after its close. They covered the prompt nodes, but for two epochs. With busy hosts they were `partial` and lacked most nodes, and in the next epoch they lacked as many as the headline.

## With the roster, the log and settlement

The question is whether 20,000 real agents still hold on the dense day, now that each keeps a roster, syncs a log and settles its rows, and whether their windows are exact after a power cut and a healed partition.
One 32-core machine ran 1,000 labelled agents at 50 to 90% busy, with up to 900 waiting for its one disk at once. It cannot hold 20,000, cut one machine's power, or show blocks of regions on separate hosts. The run takes the day's usual 16 machines, so that it compares with 25870f5's.

We made one run, at b6dd990, and [Performance](../docs/contributing/performance.md#the-dense-day) has its table.

**Windows were exact.** Three minutes of the day equalled the drivers' sums. The fourth was 124,627 short of what they tried, of which 116,855 had been refused, and the rest is within the writes that got no reply.
After the power cut and the partition, the window had all 156,238 confirmed writes once. 466 of those receipts did not say `saved`. Reading it took 1.1 to 5.8 s.

**The wait got worse, although the busiest node sends a fifth of what it did.** A calm epoch takes 13 to 14 ms of an agent's CPU, against 8. Two machines that we looked at wrote 31 to 40 MB a second to disk, and spent half of their busy time in the kernel.
The median machine was about a third busy and the busiest 71 to 90%, with timers up to 0.7 s late. We guess that the log's and the rows' syncs, which come just after the close, take the CPU that the total needs then. The machines were not those of 25870f5's run.
The simulator charges nothing for a disk, so it could not show this. [A profile of 600 agents](the-disk-at-the-close.md) bears the guess out for the log's snapshot.
