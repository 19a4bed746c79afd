# Minutes that stay owed

**Found by** outside checks of real agents. Each case was then played in the simulator, at random moments, with the uncovered ids printed. All err on the safe side.

| Case | Seen in | Cause | Now |
| --- | --- | --- | --- |
| A region's last node is forgotten by name, in a fleet of over 64 | Each of 4 fleets | The regions next to it have only its count, and a count that falls does not say why. | That also gives the order which forgets a region. |
| A forgotten name is reused within seconds | 2 of 12 | The successor's entry replaces the tombstone before a neighbour has closed an epoch. | The node that takes the order covers the silence itself. |
| Rows are lost with all their keepers, and the nodes are forgotten | 11 of 30, with 4 nodes of 9 killed | All ids are covered, but live answers counted more nodes than the rows have. | Open |
| Both nodes of a fleet of two lose their disks just after a cut | 60 of 60 | A node covers the ids around it only with a majority's names, and only its disk says which epochs are left. | Open |
| A region's last node stops inside a cut, in a fleet of over 64 | 6 of 6 | Other regions learn when its count changed, and not when it stopped. | Open |
| Power is cut while a disk is full, or before the first close after that | 10 of 240 random power cuts, half of them after a full disk | The log is behind the fleet's rows, as an old copy is. After a reboot the address proves nothing either. | Mended by [a note in place](a-clean-restart-on-a-full-disk.md) |

`TestAMinuteForWhichNothingIsDueTurnsFinal` shows the open ones. These cures were argued and not built:

- *Trust the cover over the live count after a forget.* That count is all that waits for a node whose neighbours do not know it yet. A late `final` would become an early one.
- *Have every process with no log cover the last hour.* Each such start would have sixty minutes added up again.
- *Have a region's last node cover the epochs after its stop.* That would hide a successor's debt.

**A wrong guess.** Forgotten nodes seemed to come back after a crash of all. The simulator saves a node's state once a minute, and the crash came 45 s after the order.

**A false alarm.** A minute seemed to take over three minutes to heal: it owed 5, then 4, then 2. All its reads showed that it had owed nothing since 66 s after the heal. Dated writes kept reaching it, and it was owed whenever one had risen in some slices and not yet in others.

## Waits that nobody could end

Later checks of real agents found four more. We looked for one rule behind them. Two share one: **whoever follows a process finishes what only that process could have said.** The other two took a lack of rows for a debt.

| Case | Cause | Now |
| --- | --- | --- |
| After a crash and a start in place on another disk, a minute stayed owed through `forget`, and named nobody. A lone node's named its region, which `forget` refuses. | The ids beyond a region's first and last node have one speaker. Neighbours take over from a silent node, but its successor had ended the silence. A write-off covers only the node's own id. | The successor covers the vacant ids from its predecessor's last row on. |
| After a crash and a rename on the same folder, all later minutes waited for the old name. | We had called that no fault, as `forget` ends it. But only that folder could deliver the name's rows, and it had. | The successor forgets the name once peers have those rows. It does not if the name has run elsewhere since, or was awaiting a namesake. |
| A window from before the fleet began was never final. | Only a window that held the fleet's first epoch could tell that time from an outage. | A window of which nobody has said anything reads on to the present, and is closed if the first epoch that is heard of is the fleet's first. |
| For 30 s after a minute's end, `waiting_for.count` was the whole fleet while one node was down. | No row had risen yet, and each node counted as awaited. | An epoch with no row counts the nodes that its live answer lacks. |

`TestForgettingWhomWindowsNameEndsEveryWait` restarts nodes on any disk, and then forgets whomever windows name. In its first form 19 of 80 seeds failed, and with the first mend 2 of 240. Those had a process that crashed before it made a row, after one that had stopped. With that case too, 1 of 800 failed, in which a start cut a stop short. That one is not traced. As it stands, with loss and pauses, 400 of 400 pass.

A further check, and random schedules, found three more:

| Case | Cause | Now |
| --- | --- | --- |
| A pod joined an empty site, and ended within an epoch. All later minutes waited for that site. | A newcomer skipped any end of a wait from before its time, to keep rows from multiplying under churn. | It does so only if the roster has another node that ran for six epochs after that. |
| Two nodes with full disks restarted inside a cut. The cut's minutes waited for them while they ran. | A full disk costs the log its table, so the next process begins as a newcomer. It knew its predecessor by the folder's note, and stopped awaiting it, but covered none of its epochs. | It covers those that neither the log nor the keepers have. 24 of 24 simulated fleets failed before, and none after. |
| A site's last node died just after a cut. The cut's minutes were owed, and named nobody. | It had delivered its own id, and not the vacant ones around it. No node has the ids at the ends of such a gap. | A gap in a region that is wholly silent names that region. |

**Found on the way.** Five real agents crashed in consecutive epochs, and were forgotten. Their minute said `written_off: 1`. A node counts once if its write-off goes on from one epoch to the next, and each claim went on though its successor had delivered the next epoch. That is now checked within a minute. Across a minute's end, two such nodes can still count as one.

**Not repeated.** Once, after a clean stop and a start on an old disk, one epoch waited for that name, and `forget` gave 409. About 2,000 simulated fleets did not show it. We built a `forget` that also writes off each step of the history that names the node. No test reached that code, so it was dropped.

**Not mended.** With default folders, an agent that takes the name of another on its host gets that one's folder. What its own folder had not delivered stays there, as on any disk that is left behind.

Two waits that real agents had shown once each were then repeated in the simulator.

| Case | Cause | Now |
| --- | --- | --- |
| After a long cut a node stopped, and started on an old copy of its folder. All later minutes waited for it. | Such a node holds later windows open until its backlog has risen. A stop withdrew that only if peers had all its older rows as it began, and the row of a dated write is old from the start. The old folder knew of nothing to withdraw. | A stop withdraws it when peers have taken those rows, however late. |
| A node restarted twice on a full disk, first inside a cut. The cut's minutes waited for it. | Only a process's next successor covered its lost epochs, and that one crashed before it had a majority's names. 9 of 24 simulated fleets showed it. | The folder's last process covers them for all before it. None of the 24 fails. |

The first did not show until the stop came just after a close, with the dated row made and not yet sent.

**Still open:** `TestAMinuteWhoseRowsWereLostWithAllTheirKeepersTurnsFinal`. The minute that stays owed there is the one before the crash, and its count of nodes is whole. The stores show why. The lost regions' sums of metric shard 0 had only two copies, both in those regions, so it counts 6 nodes. The counter's shard had risen, and counts all 10.
A shard that holds more than shard 0 counts is how a window sees that shard 0 is behind, and a write-off cannot say which shards are lost for good.
