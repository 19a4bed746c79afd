# Making an event cheap

With 78 agents to a core, what an agent spends on each datagram decides whether an epoch closes in time. To fit twice as many,
it should need at most 15 ms of CPU in an epoch of 40 datagrams.

All runs are of real agents on a 32-vCPU AMD EPYC VM, over loopback with no loss or delay, and with 10 s epochs. Each agent took one write an epoch and served one watch, and
every fourth was scraped. CPU time and time slices are from the kernel's `schedstat`. Other work kept the host busy, so variants ran side by side.

## Where the time went

`perf`, with 80 agents to a core before and 125 after:

| Share of an agent's CPU | Before | After |
| --- | --- | --- |
| The runtime's monitor thread, `sysmon` | 23% | 10% |
| The scheduler | 20% | 16% |
| Reading, opening and handling datagrams, with their replies | 28% | 33% |
| The node's timers | 10% | 16% |
| HTTP | 9% | 15% |
| Collecting garbage | 4% | 3% |
| Saving state, with its `fsync` | 2% | 2% |
| Keeping the running totals for Prometheus | 2% | 4% |

An agent that sent 26 datagrams was given a core 307 times. In an idle Go process, any ordinary system call wakes the monitor, which then
looks in every 20 µs until all is idle again. Each `time.Timer` wakes it too. With two cores, each event also wakes a second thread to look for work.
In a VM each of those short sleeps reprograms a timer, which is dear.

The wrong guesses were the collector, the state's `fsync`, and the idle tickers. Together they are under a tenth. An earlier trial had
put raw system calls aside as saving "a quarter": that was at rest, where nobody needed the quarter.

## What was tried

Five fleets of 100 agents shared four cores, in two rounds of six epochs. Each sent 21 to 27 datagrams an epoch.

| Variant | CPU an epoch, ms | Time slices | Resident, MB |
| --- | --- | --- | --- |
| c5aead8's runtime settings | 11.5, 11.7 | 304, 295 | 18.7 |
| `GOMAXPROCS=1` | 9.6 | 237 | 18.5 |
| `GOMAXPROCS=1 GOGC=200` | 9.4 | 232 | 19.8, and still growing |
| Raw socket calls and batches, on two cores | 9.9 | 220 | 18.8 |
| The same on one core | 8.2, 8.3 | 171, 169 | 18.5 |
| **The same, with a `timerfd` for the node's timer** | **6.7** | **101** | 18.3 |
| The same, with 1 ms of timer slack | 5.6 | 59 | 18.2 |
| `GOMAXPROCS=1` and that slack alone | 7.1 | 122 | 18.3 |

The bold row was chosen; its calls are in package `quiet`. Timer slack lets the monitor oversleep, but a thread inherits it at birth, and the monitor is born
before `main`. The agent would have to execute itself again, for a sixth more.

With 160 agents on two cores, and pauses and crashes in 6 epochs of 13, the mean fell from 11.0 to 5.4 ms. The first answer of a calm epoch
came about twice as soon. With 200 labelled series an agent took 9.6 ms, for 36 datagrams.

The monitor is also what preempts goroutines. On one core, a long job that began after quiet calls alone kept a timer waiting for all of its 20 s.
So whatever starts long work calls `quiet.WakeMonitor`. An agent that takes StatsD keeps two cores, since a reader that waits for its turn could lose lines. That last is a precaution, and was not measured.

## Batches

The agent reads all waiting datagrams, up to 64, and steps the node once. A node that is behind then sees an acknowledgement before it retries, and its replies share datagrams.
In the simulator (`--batch`), with c5aead8's engine, three seeds, and each datagram still charged in full:

| Load | One by one | In batches |
| --- | --- | --- |
| `--cost 400us` | 65 datagrams; wait 2.2 to 3.3 s | 43 datagrams; wait 1.8 to 1.9 s |
| `--cost 300us --spike 10` | never whole again | whole in every epoch that opens after the spike |

## The pacer stays

Plain settings do as well at rest, but not under load. These are single runs of `BenchmarkAgent`, with the load and three agents on eight cores:

| | Paced | `GOMAXPROCS=1 GOGC=200` |
| --- | --- | --- |
| Writes a second, at most | 86,000 to 125,000 | 34,000 |
| Of 50,000 writes and 20,000 answers a second | all | 22,000 and 8,800 |
| Under bodies of 500,000 observations: peak memory; longest wait for an answer | 53 MB; 5 ms | 109 MB; 40 ms |

So the pacer now rests on one core instead of two. It gives cores back only after a calm second. When it gave them back after any quiet collection,
one run fell to 41,000 writes a second. The p99 of writes under the mixed load was 66 and 112 ms, against 26 and 239 ms when resting on two cores, so the host's noise hides any difference.

## Memory

An agent is still 18.7 MB resident, against a target of 16. Of that, 13.7 MB is the program's file, which all agents on a host share, and 4.8 MB is its own.
49d829f has 10.7 and 4.3 MB. The difference is nearly all code, such as protobuf, YAML and the erasure code, so no setting of the collector can close it.
Unmapping those pages after the start would lower the figure and free nothing, so it was not done.

## Agents at the lowest priority

Forty agents at nice 19 shared a core with four busy loops. With 10 s epochs, all 15 epochs were whole for each release. With 2 s epochs, in six runs of 15 on a busy host:

| Agent | Whole epochs |
| --- | --- |
| c5aead8, with two threads running Go code | 10, 13, 15, 4, 9, 14 |
| 49d829f, likewise | 12, 13, 14, 14, 15, 15 |
| c5aead8's engine with the changes above | 8, 15, 15, 14, 12, 15 |
| The same with `GOGC=100`; with 200, in the last five runs | 14, 15, 15, 15, 15; 15, 15, 12, 15, 15 |

Cheaper events close most of the gap. What is left is likely [how that engine treats lateness](why-the-core-regressed.md).

## The simulator's costs

The model charges `--cost` for a timer or a received datagram, and half of it for a sent one. So each datagram that a node sends costs the fleet 1.5 times `--cost`, plus any timers.
A line through the 13 epochs of the run with pauses and crashes gives:

| | For each datagram, with its timers | Fixed, each epoch | Like a `--cost` of at most |
| --- | --- | --- | --- |
| c5aead8 | 0.24 ms | 4.6 ms | 160 µs |
| Now | 0.13 ms | 2.1 ms | 90 µs |

The starved day's 300 µs is therefore a stress: about twice c5aead8's cost, and over three times today's. It ranks c5aead8 below 49d829f, as 25,000 real agents did.
The profiles show a send at about 30 µs, which is nearer a third of a receipt than half. The model charges nothing for writes, watches or bytes.
A real host also has the kernel's network work to do, which loopback understates.
