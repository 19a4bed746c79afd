# A deploy on saturated hosts

**Found by** the audit of 1,000 labelled agents, on real agents. Four needless costs are gone, and the bug is still open.

**How it showed.** All agents restart in 45 s on 32 cores. At 0f52883 five epochs then were not whole, and 1,319 of 5,264 checks of a stop failed, many only for taking over 3 s.
The same plan had 668 at 43ad421, and none at 78fb152. Each is one run, and the machine is at its limit in all three.
At 5a13369, with those costs gone, it had 119, all for taking over 3 s, and lost no reading. That is one run too. Smaller fleets on fewer cores still lose labelled readings.

**Causes.** We profiled 130 to 190 agents beside as many of 78fb152, and counted their datagrams by kind.

| Cause | Fix |
| --- | --- |
| An ordinary timer looked for pauses five times a second, and woke the runtime's monitor thread each time. That thread's CPU had doubled in a calm fleet. | It is a quiet timer. |
| While stops were pending, the engine summed them and decoded the headline's regions many times for each datagram. Its step took twice the CPU. | Each is worked out when it changes. |
| A scheduler favours a process that has slept. So most nodes of a saturated host were only 15 to 45 ms late, and the backstop took the host for healthy. They sent up to 180 searches an epoch, and made stripes of a few nodes, which then overlapped the root's. | A node whose timers have shown strain is starved from 15 ms, until none has been late for 4 s. Without that end, two short pauses kept the backstop off for a whole epoch, and a scripted star lost nodes. A starved reader does not ask the holders for a layer that it has been promised. |
| Nearly half of all stops waited to the limit for a stripe's total, though most carried nothing for others. | A leaf goes once peers have its summaries, unless one of them is stopping too. |

**What it gave.** Below saturation, 130 agents each took 750 ms of CPU in the five epochs of a deploy, and as many of 78fb152 on the same cores took 762. Before, they had taken a fifth more than 78fb152 on cores that were saturated.

These are means of six simulated deploys of 90 labelled nodes, at 15 to a core and 700 µs an event. Other fixes also lie between the last two columns.

| | `78fb152` | Before | After |
| --- | --: | --: | --: |
| Datagrams a node and epoch | 443 | 440 | 414 |
| Nodes that the stripes lacked, over six epochs | 172 | 12.5 | 8.5 |
| Readers with no series, of about 147 | 115 | 31 | 14 |
| Stops over 3 s | 1 | 21 | 9 |

**What is left.** On real agents the outcome turns on a few per cent of CPU, so other work on the machine decides a run. With 160 agents on three cores, two runs lost nothing, before the last condition on leaves was added.
Two later runs collapsed, and so did 78fb152 beside them. The headline kept every stopped node's writes, which 78fb152's did not. But in the run that we counted, stripes lacked up to 133 nodes, and those of 78fb152 up to 89. 78 and 149 checks of a stop failed for its length, against 23 and 40.
A stripe has one parent at each level, a fifth of the nodes stop in each epoch, and on such hosts each lost parent takes seconds to show. The audit of 1,000 agents has not been repeated here.

**Later runs of the large audit.** The checks of stopped nodes' labelled writes failed 75 times at 3ca4687, 67 at db64d4d, 91 at f6d33d1 and 221 at b581aea. Only the last also had a short headline, 865 of 1,000, of which 64 missing nodes were connected.
Reserves abroad and witnesses of a start came in between, and each adds messages to a restart. Six simulated deploys of 187 nodes showed no clear difference: the headlines lacked 178 nodes before those and 189 after, and the stripes 1,813 and 2,022 more. We did not repeat the real run.

**What failed.**

- Letting every leaf go early. In a scale-in by half on busy hosts, 7 of 240 simulated fleets lost writes, against 1.
- Remembering the stops in the ledger. It asks for them in the middle of a merge, and got a stale sum.
- Asking only the first sources for history on a starved host. In a fleet's first hour a start asks about 77 peers, against 23 at 78fb152. This saved a quarter of those, but each later read would ask again.
- Offering large layers to their other holders first at a stop. It saved under 2% of the bytes, and a holder that has crashed would use up most of the stop.
- Copying from the holders only the layers that a reader lacks. With the two above it took such copies from 26 to 18 KB a node and epoch, and is worth another try.
  One case of `TestSeriesAreWholeAtThePromisedDelay` then failed, through a weakness that was there before. A reader's request to the root came to nothing, it asked along the outline's path only after 3 s, and the layer did not come down the last link in time.

**Wrong guesses.** Saves and start-up work each take about 1% of the CPU. Hand-overs of summaries cost less than at 78fb152.

**Left to try.** Nodes that have missed totals pass ledgers around as rumours. They were 4 to 6% of the bytes in simulated deploys, and up to 200 KB an epoch on the large audit's readers.
Traces of short stripes show three more causes: the maker stops with nodes still pending, a recount begins too late to gather them, or the next epoch seals the stripe. [A fourth](a-restarted-root-that-kept-the-latecomers.md) is mended.

**Tried since.** A stop offered a stripe's regions to another successor every 3 s, even while the first was copying them. It now does so only once that is silent, and hands two over at a time.
In six simulated deploys on busy hosts, that took the three longest stops from 8, 8.1 and 17.7 s to 5.5, 6.3 and 15.6 s, with no limit on the turns. `TestWindowsOutliveADeployAndAScaleInOnBusyHosts` had failed for it.
Having stopping nodes [keep their places](a-scale-in-that-keeps-its-tree.md) in a deploy too made no clear difference: 12 to 15 of 32 fleets lost readings by its variants, against 17.

**A reader that ended on a total which nobody kept.** `TestWindowsOutliveADeployAndAScaleInOnBusyHosts` later lacked one epoch on one reader. We suspected a timeout or a lost hand-over, and a trace showed neither.
In the scale-in, the peer that had brought the reader a stripe's first total, of 107 nodes, stopped. The reader got none of the four later totals. The last counted 146 nodes in one new layer, and the other 74 nodes ended on it.
Holders serve an earlier total only if it is the first layers of theirs. So the reader searched twice, for 8 s and more, for a record that nobody had, while three holders and the live rows had the better one.
Now a window that finds neither holders nor live rows for its node's total takes the fullest that the live rows have of that stripe and epoch. It states whom that counts, and is not final. `TestAWindowHasAnEpochWhoseRecountItsReaderMissed` scripts the case.
The first search still takes its time, a read of that one epoch still fails, and why no other peer brought the later totals was not traced.

**Cost.** On a host that is only a little late, the backstop, relays and proxies stay off for up to two epochs after its last strain, while some timer is late in every 4 s.

**Tests.** `TestSlightLatenessOnAStrainedHostIsStarvation` in `link`, and `TestOnlyALeafMayGoBeforeTheTotal` in `rollcall`. The two savings of CPU change no behaviour, and only a profile shows them.
`TestADeployOnSaturatedHostsLosesNoReading` in `lab/faults` is expected to fail.
