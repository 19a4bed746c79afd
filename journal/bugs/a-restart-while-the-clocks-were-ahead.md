# A restart while the clocks were ahead

**Found by** an independent test of the clock promises, on five real agents.

**How it showed.** All clocks jumped 60 days ahead, and later came back. With no restart meanwhile, the history was whole.

| While they were ahead | Writes left afterwards |
| --- | --- |
| The wrong clock passed a full hour, and then all restarted | 0 of 1,000, with no sign |
| A fleet with no hour's row yet started, and ran for 11 minutes | 0 of 500, with no sign |
| Each node was replaced on an empty disk | 600 of 1,000, owed |

**Cause.** Rows age at most 100 times as fast as time passes, but only one process kept that count. The next began at the newest stored hour, which the wrong clock had written. With no such row it had no limit.

**Fix.** `agedTo` looks for a gap of over eight days between the stored hours in which nodes ran, or after the last. Rows then age from before the gap, by 100 hours for each whole hour after it.
Once that passes 35 days the gap is ignored, so an old row from a clock that was behind cannot hold ageing back.

The first version counted every stored hour. An independent test of it dated 12 writes into 12 hours by the wrong clock, and a restart then left 0 of 800. Only rows of a process's own epochs count now, which `TestTheHistoryOutlastsARestartAfterABackfillByWrongClocks` holds.

We did not save the count instead. Folders of e10c37fd have none, so this rule would be needed beside it.

**New disks.** A node on an empty disk took its first answer's time, and so refused its peers' old rows. A check now says by how many hours its sender ages behind its clock, and a keeper of the history follows that, unless it has hours from the time between. Without that exception, one node that had been away for weeks would stop the keepers' ageing. A reply would come too late: the first offer follows the first check, and a refused row is not offered again. Processes' hours on new disks still go.
A jump of under eight days still ages the rows at a restart, and costs as many of the oldest days.

**Tests.** `TestTheHistoryOutlastsARestartAfterAnHourOfWrongClocks` and `TestAYoungFleetKeepsItsMinutesThoughItStartsWithWrongClocks` in `settle`. The first passed without the fix until its writes were made 12 days old, since a node keeps its own recent hours.
`TestTheHistoryOutlastsNewDisksWhileTheClocksAreWrong` has the new disks.

**Cost.** After a real outage of over eight days, rows may outstay their 35 days by up to 11 hours of running.
