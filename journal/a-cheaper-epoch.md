# A quarter less CPU for a calm epoch

With 156 agents to a core, each millisecond that all spend at the close is 0.16 s of waiting. [The dense day](where-the-time-goes.md) showed that this alone is over the limit.

| For each agent and epoch | Aim | ac96335f | Now |
| --- | --- | --- | --- |
| CPU, ms | 5 | 7.9, 8.6, 8.9 | **6.1, 6.4, 6.8** |
| In the first second | 1.5 | 2.2, 2.4, 2.6 | **1.9, 1.9, 1.9** |
| Syncs | 2 | 7.2, just before these changes | **4.8** |
| System calls | | 740, likewise | 450 |
| Private memory, MB | 4 | 6.0 | **6.0** |

**All four aims are missed.** The profile is now flat: the rest is the answer's own path, the disk's promises, and cold caches.

## How it was measured

`go run ./lab/cost -agents 156 -cores 0,2,4 PROGRAM...` runs a fleet of each build side by side, each packed on one core. Every agent has one write an epoch and one watcher, over loopback.
The tables are three runs on 32 idle virtual cores, with nine fleets on one disk, and the cores and the order drawn afresh. Syncs and calls are from one run of 60 agents a build, on a busy host.

On a busy host the same build costs 9 to 15 ms, so compare only within a run. Two fleets of one build differed by up to 0.4 ms, and by 0.15 in the first second.

Three things gave false readings:

- `perf -p` makes each switch of thread dear, and so blamed the runtime's monitor for 15%. `perf -C` gives it 7%.
- A minute after its start, each log writes one snapshot at a close. So the warm-up is eight epochs.
- Reading `/proc` before a close took until after it. The tool reads the processes' CPU clocks.

## What each change gains

Each row adds to the one above.

| | CPU, ms | In the first second | The last watcher's wait, ms |
| --- | --- | --- | --- |
| Before | 8.0, 8.6, 8.6 | 2.4, 2.3, 2.5 | 308, 291, 323 |
| No reads of the timer, and one call for the oscillator | 7.8, 8.4, 8.8 | 2.3, 2.5, 2.5 | 276, 341, 318 |
| **Signs of life come from a thread of their own** | 6.9, 7.0, 7.5 | 2.2, 2.3, 2.5 | 334, 319, 330 |
| The checkpoint shares the next write's sync | 7.1, 7.1, 7.3 | 2.1, 2.1, 2.3 | 331, 329, 346 |
| **Garbage is collected between closes** | 6.4, 6.3, 6.9 | 1.8, 1.8, 2.0 | 243, 250, 310 |
| An answer's early copy is stored at a deadline | 6.5, 6.5, 7.4 | 1.9, 1.7, 2.0 | 279, 245, 305 |
| A strained node makes its row 1.5 s after the close | 6.7, 6.2, 7.2 | 1.9, 1.7, 1.9 | 289, 232, 283 |
| Other rows share an answer's sync | 6.1, 6.4, 6.8 | 1.9, 1.9, 1.9 | 285, 316, 281 |

So the wait gains little: its worst epoch fell from 360 to 370 ms, to 310 to 320.

**The thread.** To tell a pause of 4.8 s from one of 5 s, an agent must note five times a second that it runs. Linux can say when a signal stopped a process, but not when a hypervisor did.
The thread looks to the runtime like one long system call, in which it sleeps and reads the clock. That takes two private functions of the runtime, which Go has promised to keep. Its beats fall on multiples of 200 ms, so one interrupt serves a host.
Two public ways had the same beats. In one run the thread's agents took 11.6 and 11.9 ms, those with a periodic `timerfd` 13.2, and those with a goroutine in `clock_nanosleep` 15.4.

A beat shows that the process runs, and not that Go's scheduler does. So beats stop while the node is being called, and at the time of its next timer, which is a second away at most.
If only the node's thread is starved, a stall can seem up to a second shorter. Of 19 real agents on busy cores, in three tries each, none was flagged after a pause of 4.70 s and all were after 5.03 s.

**The collector** was meant to run once a minute, and ran every 10 to 30 s. An epoch makes only 150 KB of garbage, but the runtime counts a span as used once it allocates from it, which probably took most of a 2 MB heap's room.
A collection costs 1.3 ms, and over half of that work fell in the first second. The heap now has 4 MB of room, and a timer collects at a random moment clear of the closes. That costs 0.3 MB.

**The row** leaves a calm node with its first answer, so that a lost disk takes little. That promise keeps it at the close. A strained node holds it until 2 s anyway, and so now makes it late too.
The table's fleets were not far enough behind to show that. With about 200 agents on a core of a busy host, the first second fell by 0.36, 0.25 and 0.18 ms in three runs, and the wait by 95, 25 and 5 ms.
The price is that a crash in those 1.5 s marks the closed epoch `incomplete` too. No write is lost.

## The syncs

| Sync | In an epoch | Why it stays |
| --- | --: | --- |
| The write's file, and its folder | 2 | A logged write outlasts a power cut after a second. Each epoch's writes begin a file, since [an unpacked backup once overwrote a shared one](bugs/a-row-rebuilt-across-a-gap.md). |
| The checkpoint | 1 | It is in the epoch's old file. In the new one it would share a sync, but that file would have to be made at the close. |
| The final answer, with the next one's early copy and most other rows | 1 | An answer must be the same after a crash, and is in no write log. |
| Other rows, and the saved state | The other 0.8 | |

The early copy and the gathering of rows work only together: with the first alone there were 6.9 syncs, since the node's own row took the one that it freed.
A keeper may now hold a peer's row for 6 s before it is on disk, and not 1 s. The sender's log keeps it until a keeper proves that its disk has it, and the simulator holds such rows back for 10 s.

Stops are no slower: 32 of each build took 0.07 s at the median, and 0.9 s at most.

A checkpoint waits half an epoch at most, since recovery takes a log that lacks two closes for an old copy.

An earlier run had 560 agents on one ext4 with a journal, without the early copy's change. The journal's commits fell from 2,857 a minute to 1,586, but a sync's median wait rose from 12 to 21 ms, and its 99th percentile from 83 to 205.
So agents may still queue for a shared journal. 1,250 were not run on one.

## What failed

| Try | Result |
| --- | --- |
| [Step only the log and settlement](a-cheaper-epoch-due.patch), if nothing else is due or has had a message | The steps took 3.07 ms against 3.16, and the agent 13.4 against 12.7 and 13.1. It also redraws every seeded run. |
| The program's code in huge pages | 3 to 4% less CPU, for 2.6 MB more resident |
| Its constants too | 8 to 12% less, but all 27 MB are then mapped, which the promise about idle memory has no room for |
| Never waking the monitor for a job, a watcher or a stream's write | Nothing |
| 5 ms of timer slack, in place of 1 | 35 fewer wake-ups, and no less CPU |
| All rows wait 7.5 s, for one sync an epoch | `TestHistoryOutlivesACrashOfTheWholeFleet` and `TestARestartGivesNoFinalAnswerAPeersExpect` failed. |
| [Chores](a-cheaper-epoch-chores.patch) start at a tick of the node, and never at the close | 0.2, −0.1 and 0.3 ms, for 55 lines. They are 1% of the first second. |
| A pulse of 4 s; `SCHED_BATCH`; stacks that never shrink | Within the noise |
| `GOGC=25` | 5.6 MB in place of 5.9 |

Two guesses were wrong. The first was that the count of wake-ups is the cost. The second was that polling every part of the node wastes 2 ms.
By the profile that is about 1 ms in 10 at most, half of it in the engine, and little of it in the first second. Most of a step is work that was due, on cold caches.

## What is left

On a busy host, where the first second takes 2.3 ms and the epoch 10:

| In the first second | ms |
| --- | --: |
| Datagrams, with their replies | 1.0 |
| The close's own tick, and its offers | 0.5 |
| Rendering and writing the watcher's event | 0.3 |
| The scheduler, the monitor and the beats | 0.4 |

No function takes over 3% of an epoch. The next gain at the close is fewer datagrams, and not cheaper ones.

## Memory

The promise about idle memory went from 23 MB to 30, but the agent did not grow. 23 was already untrue: ac96335f's own manual measured 26.5.
Lone agents side by side, three minutes old, had 28.4 MB resident and 4.7 private at ac96335f, 29.0 and 4.8 before these changes, and 30.2 and 4.3 with the collector's timer.

The rest is the program's file, of which the kernel maps four fifths. Only a smaller program would lower that. Alerts' templates call methods by name, so the linker must keep every exported method.

## The simulator's cost

156 real agents on one core wait 0.28 s for their last answer. On the same code, 100, 200 and 300 µs an event added 0.12, 0.37 and 0.58 s to a simulated fleet of that size.
So `scenario.AgentCost` is 170 µs, and `--per-core` alone charges it. The manual had said 100. That is an idle host's cost: a busy one's is up to half as much again.

## A write across a heavy close

With 3,000 labelled requests a second on each of six agents, on two cores, a small write's 99th percentile was 205 ms in the first second, and 3 to 8 ms in the others. This is not mended.

Freezing the series and making the row take all of the runtime's threads. A write passes through the poller, the handler, the log's writer and the handler again, and each waits for those jobs to be preempted.
With `GOMAXPROCS=4` it was 131 ms, and with 8 it was 81. Splitting and encoding the stripes also hold the node's mutex.
More threads than cores would use up a container's quota early, so the cure is to take those two out of the mutex, and to give each long job a thread only while it runs.
