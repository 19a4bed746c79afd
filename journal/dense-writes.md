# The writes that a busy host loses, and what an agent costs

**Found by** the dense day, on 25,000 real agents.

With 200 labelled series on each of 25,000 agents, the dense day held 15 epochs of 16. The one after the busy hosts lacked 2,428 nodes, and 2,576 writes had failed.
An agent also took 18 to 23 ms of CPU in an epoch with crashes, against a target of 15, and was 20 MB resident, against 16.

Nothing here has been run on 25,000 agents. All new figures are from real agents on three cores of a 32-vCPU AMD EPYC VM, over loopback with no loss or delay.
Other work kept those cores busy too, so CPU was compared between fleets that ran side by side. An agent takes about half as long here as on the dense day's machines.

## The nodes were counted, and their readings never came

The answers of that epoch had `counted` 24,518, which is every node that had not just restarted, and `feeding` 22,090. The day counts a node only if its `requests` is in the answer,
so it showed a node with no reading as lacking. The engine had lost nobody.

The driver writes from 4 s into the epoch, and the busy processes run until 8 s. It is one process among 256 that share eight cores, so it gets a quarter of a core at best.
It builds each body from 600 maps, and by its profile needs over a second of CPU for 625 agents. It gives a write 4 s, and does not try again.

**The first guess was that starved agents were slow to take writes.** A copy of the driver that times each step said otherwise. An agent's first byte came a median of 0.1 s
after the request, and 1.2 s at worst, which includes the driver's own delay in reading it. The seconds went inside the driver. In one run, many writes that began between 4.6 and 7.9 s did not even have a connection until 8.4 s.

The control was a program that only takes writes for the open epoch. Each row has 234 agents and 128 busy processes. The rows with 500 series stand in for slower processors.

| Series | Agent | Spells of busy hosts | The driver began its last write at | Writes that timed out | Writes never taken |
| --- | --- | --- | --- | --- | --- |
| 200 | The control | 4 | 6.4 to 7.1 s | 0 | 0 |
| 200 | Peerstat | 4 | 6.7 to 8.5 s | 0 | 0 |
| 500 | The control | 2 | 9.3 s | 4 | 2 |
| 500 | Peerstat | 2 | 9.3 to 9.6 s | 16 | 2 |

So a starved enough driver loses writes even to an agent that costs nothing, and one lost write fails the epoch. Real agents do make it worse, since they share its cores and send it answers to read.
No write was refused as late in these runs. That the dense day's writes were lost in the same way is an inference: its driver does not record why a write failed.

Taking a late write into its closed epoch would not help, since these never arrived. It would also change a part that has already gone up the tree.

## Where the CPU went

`perf` on agents with 200 series and crashes gave a flat profile, with three things that were not the protocol.

| Share | What | Change |
| --- | --- | --- |
| 13% | The runtime's monitor thread, which each write, watch and save wakes | A millisecond of timer slack. It is now 5%. |
| 11% | Decoding the write | One map for all writes of a body, and a small table of recent strings. It is now 8%, with 929 allocations for 3,009 and 65 KB of garbage for 131. |
| 15%, and 25% with 40 regions | Collecting garbage | More room, where there is more garbage |

**Timer slack.** [An earlier trial](cheap-events.md) put it aside because the monitor is born before `main`, so the agent would have had to execute itself again. That was wrong:
`syscall.AllThreadsSyscall` reaches the monitor too. It does nothing in a program that is linked with C, which releases are not. The node's timer is a `timerfd`, which slack does not delay.
With the cheaper decoding, it took 117 agents from 9.3 to 8.0 ms and from 137 to 91 time slices an epoch. Peak load did not change beyond the noise: 65,000 and 58,000 writes a second, against 60,000 and 73,000 without slack.

**Room for garbage.** The live heap is under 1 MB, and an epoch with crashes makes about 570 KB of garbage. With a heap of 2 MB that is about one collection an epoch, of 1 to 3 ms, since the caches are cold.

| Heap | 200 series and crashes: CPU; own memory | Two metrics, calm: CPU; own memory |
| --- | --- | --- |
| 2 MB, as before | 9.6 ms; 5.3 MB | 4.8 ms; 5.1 MB |
| 4 MB, Go's default | 8.4 ms; 7.3 MB | 4.6 ms; 6.7 MB |
| **Room for a minute's garbage, from 2 to 4 MB** | **8.9 ms; 6.5 MB** | **4.7 ms; 5.4 MB** |

The last was chosen. It spends memory only where that buys CPU, and it is the pacer's rule for heavy load at a second time scale. `GOGC=50` and `GOGC=100` give the other two rows.

**All together**, with the engine's changes between the two commits, in one run each:

| Fleet in 40 regions | `78fb152`: CPU; time slices; own memory | `234a1ff` |
| --- | --- | --- |
| 250 agents, 200 series, crashes and pauses; 45 datagrams | 9.9 ms; 141; 5.2 MB | 8.3 ms; 101; 6.2 MB |
| 250 agents, no series, crashes and pauses | 6.3 ms; 108; 5.1 MB | 5.7 ms; 82; 5.5 MB |
| 160 agents, no series, calm | 4.6 ms; 83; 5.1 MB | 4.1 ms; 58; 5.4 MB |

That is 9 to 16%. It would not bring the dense day's 23 ms down to 15. Most of what is left is the wake-up, system calls and step of each datagram, so the rest has to come from fewer datagrams.

### What was looked at and left

| Share | What | Why it stays |
| --- | --- | --- |
| 5% | Sealing and opening datagrams. The library builds an AES cipher for each. | The cure is a cipher mode of our own. |
| 5% | Decoding summaries. A watched revision decodes the total three times. | One of them checks what a revision has made. |
| 2% | Merging parts | Freezing and splitting series cost little more. They were the suspects before the profile. |
| 2% | Decoding a total's regions, over 20 times an epoch | Keeping the rows would add 1 MB to an hour's history. |
| 1.5 to 4% | Saving state, with its `fsync` | It is once a minute after the first. |

## Memory

An agent with two metrics is 19.9 MB resident, so the target of 16 MB is still missed. Of that, 5.4 MB is its own and 14.5 MB is the program's file, which a host's agents share.

The kernel's reference bits show that an agent uses only 3.8 to 5.2 MB of the file in a minute. The rest was used at the start, or was mapped because it lies beside a page that was used.
Stripping the program made no difference, and neither did starting it from a cold page cache. Unmapping those pages would lower the figure and free nothing, so it was again not done.

On the labelled day, with 160 agents for 16 epochs at `c75cf8c`, agents ended on a mean of 26.5 MB. The highest peak of any was 54.6 MB, against a target of 64.
One agent in four read every series. The host was too busy for that run's timings to count, and four of its epochs were not whole.
