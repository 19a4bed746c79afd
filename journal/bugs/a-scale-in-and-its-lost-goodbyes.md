# A scale-in and its lost goodbyes

**Found by** the simulator, in the fleets that [the first fixes](a-scale-in-on-busy-hosts.md) left failing.

**How it showed.** About half of 96 nodes on saturated hosts stopped just after a close. In 3 fleets of 150 the answer or its stripe lacked up to 23 nodes.

| Fleet | Cause | Fix |
| --- | --- | --- |
| 324 | A stripe's five best nodes had all gone. A strained node tried two at a time, at 3 s a pair. | It probes one more for each goodbye of the last epoch, up to ten. A goodbye is no sign of overload, as silence is. |
| 324 again | The one goodbye that mattered was lost, and a region's head offered to its dead parent for 6 s. | On busy hosts a node tells its children as soon as it begins to stop. They take the goodbye as said when it is due. |
| 219 | Every contact in a stripe's best region had gone, so it had two roots. | A root that has lost candidates tries the better nodes that its headline has heard. |
| 223 | At the next epoch's lot, a node left a parent that worked for one that had answered long before, and had gone. | After goodbyes, under strain, candidates are probed again first. |
| 321 | The next root deferred to a bridge that led to the root that had stopped, and under strain offered it nothing. | It does the root's work. |

**What failed.** To keep parents through the next lot took the failures from 4 of 150 to 13 of 250.
Children at first guessed the goodbye's time from their own queueing delay. They then left a root that was still at work, and the total forked, so the notice now runs for the longest that a root serves.
On an earlier base a stripe's root then took 6 to 7 s to hand its heavy regions over in `TestWindowsOutliveADeployAndAScaleInOnBusyHosts`, which allows 6 s, so the fixes were held back for a time.

**What is left.** On fresh seeds 2 fleets of 100 are short when half stop, with these fixes or without. When three quarters stop it is 14 of 40, against 25. Two causes were seen before the last fix and have no mend of their own: a headline whose rolls go with its makers, which a strained root does not count afresh, and a stripe whose two roots never meet.
Both need the search or the recount that strain turns off.

**Tried since, and not kept.** Traces of the fleets that still fail show no one break. The stripe's root is found after 7 to 9 s, and then revises up to a dozen times, since each stopped node's summary comes by three adopters in parts that overlap. The last one or two nodes miss the freeze.
These were tried where three quarters stop, on two sets of seeds.

| After goodbyes, under strain | Short, of 40 | Short, of 60 |
| --- | --: | --: |
| As it is | 16 | 22 |
| Three more probes for each goodbye | 18 | |
| A head that holds more than the total counts afresh before the freeze | 17 | |
| A head that holds a majority makes the first total at the last call | 18 | |
| A head that has stalled does the root's work (a) | 17 | |
| A peer is silent after 3 times the node's lateness, not 10 (b) | 15 | |
| A stopping node tells its adopters of all that it found stopping (c) | 14 | |
| No parts are added up on the way | 16 | |
| Adopters pass summaries on as they came (d) | 13 | 18 |
| a and b | | 20 |
| c and d | | 14 |
| a, b, c and d | | 13 |

None comes near a cure, and the single ones are within the spread between draws. Most of them add load where hosts have no CPU to spare, and a deploy has goodbyes too. What helped was for the stopping nodes to [keep their places](a-scale-in-that-keeps-its-tree.md).

**Tests.** `TestAScaleInOnBusyHostsFindsNewParentsInTime`. `TestEveryScaleInOnBusyHostsKeepsTheClosedEpoch` is expected to fail, now with three quarters stopping, since half shows it too seldom.

**Cost.** On busy hosts a stop sends one small message to each child, and an orphan up to eight more probes.
