# Writes that were confirmed and lost, or short and passed for whole

Four faults shared one cause: each input had its own idea of what to do when it could not give everything. All figures here are from loopback on a
busy 32-core machine, so compare them with each other only.

## A gauge that lacks a series

Gauges were exempt from flags, on the reasoning that a gauge in doubt just has no reading, and the node then leaves its coverage. That holds for one series. With two
targets and one down, the other's reading kept the node in the coverage, and a maximum of 5 stood for 9,000.

The existing flag for a gauge takes back one series until it is written again, which is right for "this value is in doubt". It could not say "some series is missing":
it removed an innocent reading, and the next write cleared it. So there are two effects, and every source uses the second. StatsD's writer became shorter by it.

A refused body flags the metrics that it names, found by a second, lenient pass. We first let it flag any name. A misspelt name would then stand in the fleet's answer,
so a name counts only if the node has the metric or comes to have it in that epoch.

## One large write

100,000 series of 16 labels held the mutex for 4.7 s in the test, and for longer on slower machines. The cause was twenty folds, each of which counted every label's values anew in each of 32 rounds.

| Option | Outcome |
| --- | --- |
| Refuse such writes | They are legal, and labels never get a write refused. Not built. |
| Queue the series, and fold them under a second lock | The mutex never folds. But the epoch's labelled metrics wait for the queue at the close, so earlier writes could still miss it. Not built. |
| Take one census a fold, and follow label sets by hash | 6.6 s became 1.1 s for the widest input, with the same bytes out. Still too long for a lock. Kept. |
| Fold into a draft first, and then add the draft | The work is done before the epoch is chosen, and at most one fold a kind is left under the mutex. Kept. |

The draft needs a copy of the roster. Without it a new metric could take an established one's place among those that stay exact.

## A log through a restart

Three restarts of one agent lost 842 of 2,080 lines. The follower now keeps what was surely not taken. The hard part is "surely": a write that meets a closing
connection may or may not have been read, and sending it again could count it twice.

Sequence numbers would need the agent to remember them across its restart. `Expect: 100-continue` needs nothing from the agent: the body leaves the follower only once a handler has
asked for it, and a stopping agent answers every request that has reached a handler. It costs one round trip on loopback, twenty times a second.

Kept lines count late, so their epoch is above its own truth and is flagged, while every window that spans the restart is right. We left a *paused* follower dropping its lines, as before.
There a late burst would be the only sign of an event that never happened.

The follower used to ask the status for the epoch's length, which a write token may not read. The length follows from the epoch's number and the time.

## Two senders of one StatsD gauge

Summing them would need a label for each, and a sum is wrong for a gauge such as a version. So they are flagged. A different host or container id is proof.
A different port is not: scripts and PHP open a socket for each line, and flagging them would take away a documented use. A socket that *returns* after another is proof, and
remembering the first sender of the last two epochs finds any number that take turns. Two processes that each send once an epoch thus pass for one in their first epoch.

## Memory

| Load | Before | After |
| --- | --- | --- |
| 16 refused bodies of 50,000 writes | 139 MB | 70 MB |
| 5,000 new series a second on five agents, and 16 readers of windows, for 20 s | 193 MB | 84 MB |
| The same with 10 s epochs, for five minutes | 310 MB | 98 MB; 122 with gauges; 132 with three labels of 70 bytes, which is still over 128 |

A body's maps took ten times its text, so each write is now made compact as it is read. A window's adder went by encoded size, where a counter's series is 4 bytes, against over 80 decoded.
It now sums what it holds by real memory, and heavy sums take turns. With fewer sums at once, 16 greedy readers got about 15% fewer replies.

We expected live data to be the whole story. With long labels 79 MB were live and 129 MB resident. The rest was garbage from lists that grew by `append`, and making them at their final size gave 111 MB.

Long labels were still over the ceiling, at 128 to 132 MB. A fold's credits pointed into the text of each step's sum, so we expected those pinned texts to be the cause. Copying only what a fold leaves
changed nothing that the noise did not hide: 125 and 132 MB. The live heap peaks at about 67 MB, in the middle of one sum, and the rest was the quarter of room that the runtime had for garbage.
That room now shrinks to a sixteenth as the heap nears the ceiling. Long labels then took 113 and 114 MB, gauges 111 and short labels 99. Beside a run without that, the readers got 2% less.

## The hot paths

A third of a large window's time was a trial encoding, to see whether it fitted. A tighter bound on the size spares that. The dictionary looks each label up once, and a merge compares a run of equal series as one.
The encoding is unchanged. These are the best of three runs of `BenchmarkSmallSummaries`, `BenchmarkSeries` and `BenchmarkWindowOfNewSeries`, with allocations in brackets.

| Series | Append | Decode | Merge of 16 |
| --- | --- | --- | --- |
| 1 | 0.81 (6) to 0.25 µs (0) | 1.5 (21) to 0.69 µs (6) | 7.6 (41) to 4.8 µs (21) |
| 10 | 4.5 (12) to 1.1 µs (0) | 6.6 (62) to 4.3 µs (27) | 43 (94) to 23 µs (23) |
| 200 | 40 (15) to 19 µs (0) | 53 (118) to 41 µs (33) | 326 (103) to 203 µs (23) |
| A fleet of 10,000, with distributions | 1.3 to 0.48 ms | 6.1 to 5.4 ms | 52 ms for 8 regions, unchanged: it is the sketches' time |

One step of a window over new series went from 150 to 44 ms.

## The DaemonSet

Tolerations cannot say "all but these", and tolerating all would start an agent on a node that has no zone yet or is being removed. The init container already reads the node, so it waits out those taints.

For a changed epoch we considered a seeds Service for each epoch length. Each half would then say `converged` for itself. Readiness by liveness alone would let a wrong key roll over the whole fleet.
So an agent is ready for a rollout's purposes while it hears peers with its key and another epoch or format.

TLS on the one port would have broken every feeder during the upgrade, and a node's own pods gain nothing from it. So there is a second port.
