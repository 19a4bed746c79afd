# Keepers behind a sync, and minutes that stayed open

**Found by** an outside check of fourteen real agents over 87 minutes, and by random schedules.

## No keeper answered

For about 40 s reads of minutes ran out, and fell back to live answers. Those lacked 1,955 writes from a cut 50 minutes earlier, and said so. Nothing was lost.
All thirteen running agents logged `log_unsaved` at that time: their shared disk had stalled. The row store had one mutex for its folder, and a writer held it through each sync. Readers now share an open file with the writer.
`TestRowsAreReadWhileAWriteWaitsForTheDisk` shows it. The stall was not repeated on real agents, and a row that is not in the page cache still waits for the disk.

Some of those reads said `converged` and `owed: 0` beside `unsettled`, which the Prometheus form lacks. The test for that found a second way: a cut-off reader takes itself for the keeper, finds no rows, and gave no sign but `final: false`. That was so for 28 of 64 readers.
Live answers that count every node still lack late writes, so both now owe at least 1. See `TestAWindowThatNoKeeperAnswersIsOwed`.

In `settling-nat` 3820286 a keeper acknowledged a guest's request, and its reply never arrived. That NAT changes ports every 25 s, so a guest now probes a peer whose reply it awaits.
Two scripted fleets with changing ports passed without that change too, so the test is that schedule, and may stop showing it.

## Minutes that stayed open

We looked for one cause, and found two. The node that was down for 68 minutes was neither: it went after the minute that stayed owed.

**Nobody can speak for the epochs before a fleet's first.** Both minutes that owed nothing and never turned final were their fleet's first, and the stops and kills only exposed that. A reader excused those epochs by its own archive, which is gone after an hour, and proves nothing after a restart of all.

| Option | Outcome |
| --- | --- |
| The first nodes cover the eight days before them | Not built. It takes over 500 rows from each. |
| Take an epoch that all nodes sat out for the first | Not built. So is one after a restart of all, while older rows are on their way. |
| **A node with no log marks its first epoch** | An epoch that has only such nodes, and covers all ids, is the fleet's first. It takes no further row. |

`TestMinutesFromBeforeTheFleetsStartTurnFinal` shows it.

**Only the roster and a node's own log tell that it had stopped.** A node stopped, its region was killed 10 ms later, and it came back on an empty disk. Nobody covers the epoch between. `TestAStopThatTheFleetMissedOwesNothingOnAnEmptyDisk` showed it, and the successor now [finds the stop in the rows](../a-name-with-two-processes.md).
A region whose last node is found to have gone only later looks the same, but was not reproduced. The stop is in the node's last row, so the cure for both would be for a neighbour to ask that row's keepers. It has only a part of the id.

## A name that is reused during a cut

In `settling` 3840410 and 4300392 a second process of a name stops while the first is cut off. Later minutes turn final, and grow after the heal.
Two histories give the majority the same input, for as long as the cut lasts:

1. The first process crashes for good. A second starts, on an exact copy of its disk or on an empty one. Later minutes are whole.
2. The first is cut off at that moment, and goes on confirming writes. The second does as before. Later minutes are short.

No timeout separates them, since a node may deliver up to seven days late. Nor can the first process tell this cut from one in which nobody took its name.
We played both in a simulated fleet of seven, in which each node writes once an epoch, and read a minute about three minutes later. Both kinds of disk gave the same figures.

| The second process | The minute, in both histories | Writes it lacks after a crash | In a cut |
| --- | --- | --- | --- |
| Keeps running | Final, owes 0 | 0 | 6 |
| Stops after 30 s | Final, owes 0 | 0 | 6 |
| Is killed after 30 s, which stands for a stop that the fleet ignores | Not final, owes 6 | 0 | 6 |

We had blamed the stop. But the first row has none: either process's rows account for the name.

| Default | Cost |
| --- | --- |
| Each process owes until its own stop | Not built. One crash keeps all later minutes from turning final, until an operator forgets that process or eight days have passed. |
| The same, unless the successor has its log | Not built. That is still so for each crash that loses a disk, and a copy of a whole machine still gives the wrong answer. |
| Ignore a stop that follows a crash | The third row. Whole minutes were still not final half an hour later, and the first row stays wrong. |
| A cut-off node confirms nothing | Not built. Every minority refuses its writes, which settlement exists to keep. |
| **The latest process speaks for the name** | Minutes are final too early if a name is reused while its agent runs. Nothing is lost or counted twice. |

That stayed a known issue until [claims](../a-name-with-two-processes.md) put the second default in force.

In the two schedules the second process knows more than that. In 3840410 the two overlap for half a second before the cut, as they would if the first were killed just after its replacement had started.
In 4300392 the second still hears the first when it stops, so that one can be told apart. A process that hears an older one now announces no stop or leave of the name. See `TestACloneThatHearsItsOriginalDoesNotEndTheName`.

## The others

- `settling` 3840625, 3840885 and 3841006 seemed to hang. We first suspected a timer that spins, but simulated time does advance. All three exceed the fuzzer's limit of three minutes, and so fail. With the limit lifted, 3840885 and 3841006 broke no rule, in six and seven minutes of CPU, and 3840625 did not end. The limit stays, since it shows [a real cost](wakes-at-heavy-loss.md).
- A minute of an upgrade lacks the old release's epochs when read by region. 25870f5 kept breakdowns only in memory, as the manual says. The same minute without regions had all its epochs, and was final.
