# Why do writes and starts fail on starved hosts?

On [the dense day](twenty-thousand-agents.md), one failed write costs an epoch, and runs had up to 22,933. We had blamed the driver. That was half of it.

All runs here are of real agents on one machine, at 10% loss, while other work kept it busy. The same build differed by as much between two pairs of cores as two builds did, so counts of events say more than epochs do.

## The driver

Its own samples showed it 3 to 50 s late on machines that had lost half their CPU. It does the work of 1,250 applications on one process's share.
It now runs at nice -20, and the kernel kills its agents when it ends. Side by side, with 800 agents on two cores and busy processes, it was up to 2.4 s late without that and 0.1 s with it.

## The wait after a pause

With the driver on time, 500 agents on a core still failed hundreds of writes. Those arrived within a second or two, and then waited.

A process that has been paused for 250 ms asks three peers whether it has been replaced, and holds its first write of an epoch until they answer, or for a second. Three things were wrong:

- Each late timer put that second off again, even after the questions had expired. With one silent peer, a write waited past the close.
- On a dense host every close is such a pause, so a third of all writes asked, 4 s later.
- A write that waited polled 500 times a second.

Now the wait is put off once. A strained node skips the question once a short pause is a second old, since a replacement would have waited it out and been heard.

| 1,040 agents, eight epochs, one run each | Writes that waited: before; after | Still waiting at the close |
| --- | --- | --- |
| On the quieter pair of cores | 35%; 4% | 11; 1 |
| On the busier pair | 25%; 12% | 64; **119** |

Ending the polling alone changed nothing that the noise let us see. The 119 were in four epochs after a bad start, when every timer was over a second late.
Such a node asks again after each answer, since it may have been replaced while that answer lay in its socket. That is not mended.

**Asking afresh at once was a mistake.** In the runs above, a long pause also replaced the questions on their way, since their answers might be from before it. Where every timer ends such a pause, a node kept asking and was late with its own readings.
The simulator's unequal day showed it. Now a node asks again only when the last questions have ended.

| 24 simulated starts of 800 nodes | Not whole in epochs 9 and 10 |
| --- | --- |
| Before any change to the wait | 1 |
| With questions replaced after each long pause | 15 |
| Without that | 1 |

The real agents were not run again.

## The start

Each agent of the driver has a watcher. A stream asks for any epoch that ends with no answer, as the two in flight at a fleet's start do, and one such read refills the whole hour from the keepers.
So at the first two deadlines every node searched for the same five keepers. Early nodes sent up to 20 KB of such requests, about as much as of swaps, and one seed sent 121 KB of replies. The simulator has no watchers, so it never showed this.

A node that has started in a crowd now skips that read for those epochs. In one run each of 1,040 agents, 26 of 40 sampled nodes had not joined after 28 s. With the change all had after 22 s.

The seeds' sockets also held over 5 s of hellos, so their replies were dropped as stale. A saturated seed now passes over joins that are 3 s old. Its gain was not measured by itself.

## The crowded day

With all of this, 2,000 agents on four cores held 16 epochs of 16 in two runs at 5db85d5c. [Before](slow-hosts.md#real-agents) they held 13, 15 and 9.
One run at 7b6cbcca, which has the same mends, held **2 of 16**. The machine was busier then, and the fleet took 14 epochs to recover from its start. So three runs of three are not shown.

## One slow host

A process of real-time priority took a share of one core with 150 agents, beside 300 healthy ones. Calm, those 150 need about 14% of it.

| Share taken | Epochs that hold |
| --- | --- |
| 75% | 12 of 12 |
| 81% | 6 of 10 |
| 85% | 1 of 12, and 0 of 10 |
| 84%, with [stepping aside](slow-hosts.md#stepping-aside) | 1 of 10 |
| 84%, with Go's monitor thread slowed to three looks a second | 0 of 10 |

So a host holds while its calm agents need up to about 60% of what it has. The last two rows are too near the limit to show a gain.
In the collapse, Go's monitor took 32% of the agents' CPU and the signs of life 10%, against 10% and 7% when calm, though that profile also traced system calls. The monitor polls for as long as a preempted thread holds the processor.
A lower priority or more timer slack for that thread alone would pass to the threads that it starts.

**Greetings land on the slow host.** In a run of 20,000, one machine lost 38 to 60% of its CPU for eight epochs. Its regions were short, so the whole fleet [greeted](cheap-joining.md#greetings) its contacts there.
Its agents sent 115 datagrams in the first such epoch and 26 in the one before. Each link is greeted once, and promise 3 needs that by the time a node may be missing.
Greeting in calm epochs would cost every start about 150 datagrams, and greeting later only moves them. Neither was built.

## The disk

1,250 agents on four cores shared one ext4 with a journal of 64 MB, on a loop device. They held 10 epochs of 10, and no receipt took over 0.5 s.
With crashes an epoch took 5.2 syncs. A sync waited 18 ms at the median and 311 ms at the 99th percentile, with the wait for a core.

**2,000 agents that start on those cores do queue.** Within 5 s, 1,400 threads waited for room in the journal, and after 30 s twice as many. They pass one lock in turn, and each then waits for a core.
A third to a half had not opened their port after 45 s. We first blamed the lock of their common parent folder, but a parent for each cured nothing. A start must make and lock its folder, so it cannot avoid that queue.

**Two syncs an epoch are missed.** The state is no longer saved for each change in a large fleet's size. These were not taken:

| Design | Gain | Why not |
| --- | --- | --- |
| One log file a minute, renamed at each epoch so that no backup overwrites it | 1.8 syncs, by count | Not built. It changes the stored format, and gains nothing for an agent that is written to all the time, which syncs twice a second. |
| No sync of the folder where the file system makes it needless | 1 | Not built. It rests on detecting the file system. |
| No snapshot at a close while only the newest row is untaken | Up to 4, in overload | Tests of damaged logs failed. That snapshot is the row's only second copy. |

## A missed revision

In two epochs of that run of 20,000, two and four healthy nodes never got the last revision. A starved node may skip its check at the next close, so we let it always make that one.
In a scripted fleet on saturated cores, 9 of 20 draws left a node behind without the change, and 11 with it. Those revisions came at 11 s or later, so that fleet may be the wrong test.
A later run of 20,000 kept the traces of five such nodes, on busy hosts. Four had made no check at the next close. The fifth had, and was acknowledged, and still got nothing. That change was dropped, since [the cause was the parent's retries](the-last-revision.md).
