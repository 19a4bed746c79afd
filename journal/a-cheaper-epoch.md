# A quarter less CPU for a calm epoch

With 156 agents to a core, the CPU of a calm epoch decides whether the answer is on time. With one write and one watcher, an epoch of 10 s took 12 to 15 ms, 200 wake-ups and 6 or 7 syncs.
The aim was 5 ms, of which 1.5 in the first second, 2 syncs and 4 MB of private memory. **All four are missed.** This says what was won, and what holds the rest.

**None of it is in the agent yet.** The four changes are [a series for `git am`](a-cheaper-epoch.patch), and "now" below means with them. They wait until the known losses are mended.
The first two are worth taking. The last two keep data off the disk for longer, and gain little. With the whole series, 20,000 agents on [the dense day](where-the-time-goes.md) took 9 to 11 ms in a calm epoch, against 11 to 12.

## How it was measured

`go run ./lab/cost OLD NEW...` runs a fleet of each build side by side. Here each had 60 agents in five regions, on three virtual cores of a busy host, over loopback and on ext4 with no journal.
One build cost from 11.7 to 15.2 ms in different runs, so compare only within a run. Two fleets of one build in the same run differed by 0.6 ms, so smaller gains are unsure.

The first version read `/proc` just before each close. With eight fleets that took until after it, and the last fleets seemed to spend 0.6 ms in the first second. It now reads the processes' CPU clocks.

## What wakes an agent

| Timer | In an epoch | Reason |
| --- | --: | --- |
| A sign that the process runs | 50 | To tell a pause of 4.8 s from one of 5 s, it must know when that began. |
| The node's pulse | 4.6 | To see a short pause between other timers |
| Settlement | 2.9 | Two beats, and its sender's pace |
| Contacts | 2.6 | Swaps and their waits |
| The calendar; the engine | 2.1; 2.1 | The close, the last call and the deadline, and the next epoch's parents |
| Recall | 1.1 | |
| The search for problems and for new local addresses | 1.7 | Every 6 s |
| The stream's comment | 1 or 2 | Clients are promised one after 5 s of silence. |
| Waits before a sync | 5 | Below |

`awaitDecision` and `awaitLogCheck` poll only after a pause or a start.

| Sync | Before | Now | Reason |
| --- | --: | --: | --- |
| The write's file, and its folder | 2 | 2 | A logged write outlasts a power cut after a second. Each epoch's writes begin a file, which no old backup can overwrite. |
| The checkpoint | 1 | 1 | It is in the epoch's old file. |
| The answer's row, when it first comes and when it is final | 2 | 2 | An answer must be the same after a crash, and outlast one of the whole fleet. |
| Other rows | 1.5 | 0.3 | |
| The saved state, and its folder | 0.3 | 0.3 | Once a minute |

Under `perf`, which makes an epoch 18 ms, the scheduler and the poller took 4.8, the node's step 2.9, the monitor thread 1.6, syncs 1.1, and the 50 signs 2 more outside the scheduler.

## What each change gains

Each row adds to the one above. The three runs started the fleets in different orders. In the first two, the last two rows also had the chores of the next section, whose own gain is left out of theirs.

| | CPU, ms | Its own gain | In the first second |
| --- | --- | --- | --- |
| Before | 11.7, 15.2, 12.8 | | 2.9, 3.6, 3.2 |
| No reads of the timer, and one system call for the oscillator | 11.6, 15.0, 12.4 | 0.1, 0.2, 0.4 | 2.9, 3.6, 3.1 |
| **The signs come from a thread of their own** | 9.1, 12.2, 10.1 | **2.4, 2.8, 2.3** | 2.6, 3.4, 2.9 |
| The checkpoint shares the next write's sync | 8.9, 11.8, 10.3 | 0.3, 0.1, −0.2 | 2.5, 3.2, 2.7 |
| Other rows share an answer's sync | 8.5, 11.5, 9.6 | 0.4, 0.4, 0.7 | 2.4, 3.1, 2.7 |

ac96335f took 12.8 and 3.1 ms in the third run. Wake-ups fell only from 184 to 203, to 165 to 191, and private memory stayed at 6 MB.

**The thread** looks to the runtime like one long system call, in which it sleeps and reads the clock. That takes two of the runtime's private functions, which Go has promised to keep.
Its beats fall on multiples of 200 ms, so one interrupt serves all the agents of a host. In one run the old timer cost 3.5 ms, a thread on its own phase 1.6, and this one 0.7. An agent that is alone on its host gets the 1.6.

A beat shows that the process runs, and no longer that Go's scheduler does. So beats stop while the node is being called, and at the time of its next timer, which is a second away at most.
If only the node's thread is starved, a stall can thus seem up to a second shorter than it did. Of 19 real agents on busy cores, in three tries each, none was flagged after a pause of 4.70 s and all were after 5.03 s.

**The checkpoint** waits half an epoch at most. It first waited 5 s with any epoch, but recovery takes a log that lacks two closes for an old copy. The gain in CPU needs a write in that time, as the benchmark has. Without one the sync only moves away from the close.

## On one disk with a journal

560 agents shared an ext4 with a journal, on a loop device. Each build ran once, one after the other, so the host's own disk may have differed.

| In a calm minute | Before | Now |
| --- | --: | --: |
| CPU for each agent and epoch, ms | 11.5 | 10.4 |
| System calls, likewise | 763 | 510 |
| Syncs, likewise | 6.9 | 5.7 |
| The journal's commits | 2,857 | 1,586 |
| A sync's wait: median; 99th percentile, ms | 12; 83 | **21; 205** |

With 280 agents of each build side by side, on a disk each, the commits fell from 1,853 to 1,012, and the CPU from 12.1 to 9.3 ms.
So the journal does less, but agents still queue for it, and perhaps for longer. The likely cause is that the remaining syncs come at the same three moments on every agent. 1,250 were not run.

## What failed

| Try | Result |
| --- | --- |
| All rows wait 7.5 s, for one sync an epoch | `TestHistoryOutlivesACrashOfTheWholeFleet` and `TestARestartGivesNoFinalAnswerAPeersExpect` failed. Answers are in no write log, so they keep their second. |
| [Chores](a-cheaper-epoch-chores.patch) start at a tick of the node, and never at the close | 0.2, −0.1 and 0.3 ms, for 55 lines |
| Never waking the monitor thread for a job or a watcher | 10 fewer wake-ups, and no less CPU |
| 5 ms of timer slack, in place of 1 | 30 fewer wake-ups, and no less CPU |
| A pulse of 4 s; `SCHED_BATCH`; stacks that never shrink | Within the noise |
| `GOGC=25` | 5.6 MB in place of 5.9. A lone agent with 0.7 MB live has 4.2 MB three seconds after its start. |

All but the first two rows are from one run. The wrong guess was that the count of wake-ups is the cost. The monitor's are cheap, and `perf` makes them look dear.
What costs is running much code with cold caches: a step of the node takes about 85 µs, and an epoch has about 40.

## What is left

- **Steps.** Each timer and datagram steps every part of the node. Stepping only the part that is due could save up to 2 ms, by estimate, but every part now relies on being polled.
- **The signs.** Without any, an epoch takes 0.7 ms less. Linux can tell exactly how long a signal or the freezer stopped a process, but not a hypervisor, so the promise about pauses would be weaker there.
- **Syncs.** Two an epoch means giving up the second in which an answer is saved, or keeping answers and checkpoints in the same file as the writes.
- **The close** still makes the node's row and writes its checkpoint, since peers are promised the writes as soon as there is an answer.
- **A start** makes 30 syncs in its first ten seconds, and 45 in its first half minute in a fleet that is growing.
