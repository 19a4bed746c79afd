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

**No fault.** A node that crashes and starts on its folder under another name leaves its old name silent, and so owed, as any crash does. In the simulator, `forget` of that name made all its minutes final.

**A false alarm.** A minute seemed to take over three minutes to heal: it owed 5, then 4, then 2. All its reads showed that it had owed nothing since 66 s after the heal. Dated writes kept reaching it, and it was owed whenever one had risen in some slices and not yet in others.
