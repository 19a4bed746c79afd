# A region that was forgotten after a deploy stayed owed

**Found by** independent tests of the core and of the operator's tools.

**How it showed.** A region crashed for good, and the other nodes were then restarted one by one on empty disks. `forget` came later than `--forget-after` from the crash.
It succeeded, but the outage's first minutes stayed owed, and no second `forget` helped. That happened in 5 of 5 fleets.

**Cause.** A forget by region wrote off only the last `--forget-after`, though a region that is wholly absent never ages out. A forget by name wrote off the nodes' own ids, and not the vacant ids between them.
Both left the rest to the region's neighbours, which knew since when they had waited only from their disks.

**Fix.** A forget by region reads the history, and also writes the region off in each earlier minute or hour that is owed. If that read fails, it does so in all of them.
A forget by name that empties a region writes off all its ids from when the last of those nodes was seen. It goes no further back, where a name that was not given may owe.

To write off all eight days every time would be simpler. But it would take over 500 rows, and each would have its period's sums made again.

**A wrong guess.** The first version wrote off the whole current hour. A write-off is a row of the node that makes it, so that node's region appeared in minutes from before the fleet began. `TestADatedWriteKeepsItsRegionsName` showed it.

**Cost.** A forget by region waits for two reads of the history's counts.

**Tests.** `TestARegionThatIsForgottenLongAfterADeployOwesNothing` and `TestARegionThatIsForgottenHoursAfterADeployOwesNothing` in `lab/faults`, each by region and by name.
