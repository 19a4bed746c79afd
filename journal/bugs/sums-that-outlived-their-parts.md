# Sums that outlived their parts

**Found by** the check that opened this round, on real agents, and before that [from reading the code](keepers-that-relied-on-each-other.md).

**How it showed.** The three nodes of a site crashed and came back on empty disks. A write that was then dated to an earlier minute never counted: 48 of 1,048, `converged` and `final`.
With a hundred such writes, a final minute fell from 15,048 to 10,130.

**Cause.** All three keepers of a process's rows were in its region, while the region's sums had five keepers elsewhere. The site made its sum again from the late writes alone.
Only weights were compared. One write was too light, and was ignored. A hundred were heavy enough to replace the whole sum.

**Fix.** There are two rules. [The options](../where-a-sites-rows-are-kept.md) have their own page.

1. A region of up to 64 nodes has one of those three keepers in another region, so the parts come back.
2. A process's own minute weighs at least 2^24, and a late write 1. A sum that lacks any process's minute cannot replace one that has them all.

**Wrong guess.** We expected the first rule to be enough. But the site's shelves are refilled one by one, and for a beat or two a heavy late row still displaced the whole sum. A test that read every 2.5 s showed that.

**Tests.** `settle.TestALateRowCountsAfterItsRegionHasLostAllItsDisks`, which was expected to fail before, `settle.TestLateWritesDisplaceNothingWhileARegionIsRefilled` and `own.TestLateWritesDoNotOutweighAnIdleEpoch`.
Both cases now hold on real agents.

**Cost.** A small region's rows cross to one other region in every epoch. Each weight takes three more bytes. With 100 simulated nodes, settlement then took 1,035 bytes a node and epoch, past its ceiling of 1,000.

## When every keeper loses its disk

The parts then never come back, and every new sum was lighter than the old. Dated writes were confirmed, kept on three disks and never counted: a minute stayed `final` at 20 of 420.

**Fix.** A sum names its late rows. A keeper's reply says when it has a heavier copy. The lighter sum's maker then fetches that copy and the late rows that it does not name, and adds them.
The result weighs what those rows do together. So it is an ordinary sum, and the parts may still come back. e10c37fd clears the mark which says that the names are complete, so its sums take no graft and nothing counts twice.

| Other option | Why not |
| --- | --- |
| Only flag the minute | A flag must outweigh the old sum. A cache that was merely being refilled would then leave its minutes open for eight days. |
| Give late rows a made-up region for each hour of writing | Each would have its own tree of shelves for seven days, and e10c37fd would list the region twice. |
| Name every row | It costs bytes on a calm day, and a row that the sum has in part still could not be added. |

**Wrong guesses.** We first grafted only at the region. But the old sum as often survives in a cache below it, and the late row never gets that far.
We then stopped at the region. But a region's new sums have only two keepers for five minutes, and an independent test lost those too: 11 of 40 counters were final and short. Grafts now go up to the fleet.
And a group's first keeper that had lost its own disk took the lighter sum, and later replaced it without a word. A keeper that has yet to compare its rows now has the sender check.

**Tests.** `faults.TestDatedWritesReachAMinuteWhoseRowsAreLost`, and `graft_test.go` in `settle`.

**Cost.** None without late writes. With them, [a name for each late row](#what-the-names-cost) in each slice of each sum, up to 44 KB.

**And in memory.** Once grafts reached the fleet, `TestMemoryIsFlatUnderChurn` failed: state grew by 11 to 12% from 400 to 800 epochs, against 5% before and a limit of 10%.
A node kept a record for each sum of which a keeper might have more, though nothing was left to do. Without those it grew by 8.8%.
For a while the estimate of the rows' index counted the other records. That test subtracts the estimate, so an independent reading of the tests had them taken out again. It now measures 8.7%.

## Heavier sums that lacked a row

**Found by** a test that was written with the graft, and expected to fail.

**How it showed.** Two sites of ten real agents took 4,000 in dated writes, and lost their disks. After 36 more, the minute read 36. After 4 more, in as many batches as were lost, it stayed at 4,000.

**Cause.** Weights order two sums, but do not show that one contains the other. Only a lighter sum led to a graft.

**Fix.** Before a sum with late rows replaces a copy, their names are compared beside the node. If the copy has any that the new sum lacks, the node holds on to it, grafts the new rows onto it, and stores the result.
Meanwhile that period is marked as a cut's sums are, so no window of it is `final`. The same agents then read 4,036 and 4,004 within 50 s, in two runs.

**Wrong guess.** That left 12 of 40 simulated fleets short, all by a tie. Checks compare only weights, so an equal sum was never sent, or never made. A new sum of late rows is now sent unasked, and parts that come to weigh just what their sum does have their names compared.

| Other option | Why not |
| --- | --- |
| Refuse the heavier sum | If it is heavier by a cut-off node's minutes, those would be lost for the sake of one dated write. |
| Have a maker fetch the keepers' copy first | Each hour of each backfill would cost a read for every slice and level. |
| Compare before replying | The reply would no longer travel with the acknowledgement, and a hung disk would silence it. |

**Tests.** `settle.TestLateRowsDoNotDisplaceThoseThatAreLost`, `settle.TestASumThatHasDisplacedAnotherIsNotReadAsWhole`, and `faults.TestDatedWritesReachAMinuteOfDatedWritesWhoseRowsAreLost`, which was expected to fail before.

**Cost.** One read of the disk for each sum of late rows that is replaced, and 9% more bytes in the backfill below.
Six agents that took 800 dated writes had them all, and a final minute, 26 s after the last: 48 s with a cut among them, and 26 s with a deploy. Before, that was 25, 47 and 21 s. With no fault they sent 17.5 MB against 14.6, in one run each.
An independent test found that this fix could delay writes. After two sites lost their disks and the fleet was deployed, new dated writes took 148 to 157 s to reach windows, where they had taken 8 to 12. Those were not `final` meanwhile.
A maker's own light sum had been displaced by the old one, and it tried for 150 s to fetch the lost rows. It now grafts the other way after each failure.
In `TestLateRowsDoNotWaitForLostOnesThatOutweighThem`, five seeds of 16 fell from 160 or 165 s to 5 to 15. One takes 125 s with or without that, for no traced reason.

## A day that outlived its hours

**Found by** an independent test of the operator's tools.

**How it showed.** The ceiling had dropped the first hours of a backfilled day, and kept the day. After a restart with more room, 61 small dated writes outweighed the 16 large ones that were gone, and the day fell from 16,000 to 8,067.
Our test then showed a second form, with no restart: a late write to one of the remaining hours never reached the day.

**Cause.** Rows were evicted by their ends, so hours went before their day. But a day is made from its hours alone.

**Fix.** A day that can still grow goes with its first hour. Its window is then the sum of the hours that are left, and takes every late write. A day of over eight days ago outlasts its hours as before.
On real agents the day read 14,000 at the ceiling, 14,000 after the restart and 14,067 after the writes.

**Cost.** The dropped hours leave that day's total at once, and not with its last hour. We found no way to keep them and stay exact, since a day's figures cannot be taken apart.
A day that an earlier release has already cut in this way is not mended, and can go wrong until it is eight days old.

**Tests.** `settle.TestADayGrowsByLateWritesAfterItsFirstHoursWereDropped` and `settle.TestADayThatCannotGrowOutlastsItsFirstHours`.

## What the names cost

A tester sent 1,800 dated writes of 24 counters into one past hour, among 6 agents, with no fault. Each slice of each sum carries all the names, and is sent again at each change. Totals were right.

| Build | MB between agents |
| --- | --- |
| e10c37fd | 1.6 |
| be0be60f | 9 |
| Grafts up to the region | 18 |
| Grafts up to the fleet | 39 to 40 |
| Names compared before a sum is replaced | 42 |
| Four bytes for each name but a shelf's first | 24 |

The last two rows are of one run each. `faults.TestABackfillSendsUnderTwoKilobytesAWrite` is expected to fail.
One boot for all the minutes that an epoch dates would need far fewer names. It was not tried: a late row's hour could then grow after it has been grafted or shed.

## What replaced the grafts

Three cases stayed open: a node's own late minute displaced a sum of dated writes, and a sum of e10c37fd or of over 4,096 late rows took no graft.
Dated writes now have [sums of their own](../sums-of-dated-writes.md), which ends those, and the grafts are gone. A node's own minutes that come late to a stranded sum still stay `owed`.

**Still open:** `settle.TestANodesLateMinutesReachASumWhoseOtherPartsAreLost`. Only metric shard 0 of an undated sum says whom it has, by its cover. To add a row to the others, they would need lists of members too, which changes every sum on the wire.
To send the minutes again as a booking needs no such list, but counts them twice if the lost rows come back.
