# The simulator: one result on any number of cores

## The problem

An epoch of 200,000 real `node.Node`s had to take under 2 minutes and 24 GB, and
the same code had to run 10,000 small schedules cheaply. A profile at 20,000
nodes showed about 25 s of CPU per epoch, so about 250 s at full size: one core
would not do.

## What was built

No datagram arrives in under 3 ms, so shards of machines run side by side for
3 ms at a time and swap outboxes in between. Three things make the result
independent of the sharding:

- Events are ordered by (time, sender, sender's serial number), never by when they were queued.
- A datagram's fate is a hash of (seed, sender, serial). There is no shared random
  stream. Bursts of loss are a hash of (sender, stretch of time), not a two-state
  chain, so they need no state either. The relay calls the same function without a lock.
- Kills, starts and the like happen between windows, on one goroutine, because a start may read another machine's disk.

Machines go to shards by index modulo the number of shards. Sharding by region
would allow longer windows between shards, but the largest region is a fifth of
the fleet and would cap the gain at five cores. That was reasoned, not measured.

A fleet under 1,000 nodes gets one shard and no windows. A test compares whole
records from 1 and 3 cores.

In the profile at 20,000 nodes, calls into the node took 78% of the CPU and the
garbage collector 9%. So the queue stayed a plain heap, and workers are started
afresh for each window. The design expected merges to rule the time, and a cache
of merges by content to be needed. With three carriers per cluster, merging
took 0.3% and decoding 2.8%, and no cache was built.

## What went wrong

The first fuzz run of the coalescence engine never ended. In one schedule (seed
260: an outage during 60% loss) a node sent 125 MB in 3 s and kept going; the
process had 14 GB when it was stopped ten minutes later. I had guarded against a
node that asks for ticks without rest, but not against one that floods. Now a
flood fails the run, and a schedule that takes 3 minutes is reported as hung.

At first every fleet started between 0.5 and 1.5 s into its first epoch. Real
processes that started 80 ms before an opening broke a rule that the simulator
had never seen broken. Random schedules now start at any moment, a third of them in the last 100 ms.

## Making it cheaper

The fault tests took over an hour of CPU, and a day of 200,000 nodes three hours. The aim was several times less, with the same output for a seed. **That was missed.**
The simulator's own queue and network take under a tenth of the time, and the checker under a fiftieth. The rest is the node, in which no function has over 3%.
A large fleet mostly waits for memory: on this virtual machine a miss in 2 GB took 438 ns, or 252 ns with huge pages.

| Workload, on one core | Before | After |
| --- | --- | --- |
| 30 roster schedules, side by side | 39.6 s | 29.5 s |
| 10 of them, alternately, on a machine that other work kept full | 29.3, 23.4 and 19.4 s | 12.0, 14.1 and 9.9 s |
| The real day at 2,000 nodes, side by side | 69.7 s | 56.6 s |

The changes were timed only together. These are their shares of the profiles.

| Change | Before | After |
| --- | --- | --- |
| 64 MB of ballast, so that a small fleet is not collected all the time | About 12% of a roster schedule | 1% |
| Huge pages for every fleet and the whole heap. They covered a third of it, and only over 5,000 nodes. | No profile shows it. | |
| Settlement sorts only as many candidates for keeper as it needs, in a list that it reuses. | 7.6% of a roster schedule | 4.1% |
| Floors and a census are walked side by side. | 5.2% of a day of 6,000 nodes | 1.7% of one of 2,000 |
| A sender's draws need no map. | 2.1% of a roster schedule | Under 0.5% |

- **Profile-guided optimisation gained nothing:** 15.2, 14.3 and 10.1 s, beside the second row above.
- **Memory did not fall.** Most of it is the nodes' own state, and about two fifths of that is tables with a line for each region.
- **The cold start is over half of a short day.** At 25,000 nodes the first 20 s took 198 s, and a calm epoch 17 to 29 s.
