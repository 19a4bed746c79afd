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

**Fix.** A sum names its late rows, with ten bytes each. A keeper's reply says when it has a heavier copy. The lighter sum's maker then fetches that copy and the late rows that it does not name, and adds them.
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

**Cost.** None without late writes. With them, ten bytes for each late row in each slice of each sum, up to 40 KB.

**Still open.** A node's own minutes that come late are not grafted, and the window stays `owed`. Nor are late rows if the sum has over 4,096, or is of e10c37fd.
If the lost rows were all late ones, a new sum can weigh as much as the old or more, so that one or the other is left out. `faults.TestDatedWritesReachAMinuteOfDatedWritesWhoseRowsAreLost` is expected to fail.

An independent test met the same with no lost disk. The ceiling had dropped half the hours of a backfilled day, and kept the day. After a restart with more room, 61 small dated writes outweighed the 16 large ones that were gone, and the day fell from 16,000 to 8,067.
That cause is from reading the code. No fix was tried, and that case has no test of its own: days name no late rows, and to drop a day with its first hour would only lose it sooner.

**What the names cost.** A tester sent 1,800 dated writes of 24 counters into one past hour, among 6 agents, with no fault. The agents sent each other 40 MB, in two runs. With grafts only up to the region it was 18, on be0be60f 9, and on e10c37fd 1.6.
The likely cause is that each slice of each sum carries all the names, and is sent again at each change. Totals were right. It has not been made cheaper.

**And in memory.** Once grafts reached the fleet, `TestMemoryIsFlatUnderChurn` failed: state grew by 11 to 12% from 400 to 800 epochs, against 5% before and a limit of 10%.
A node kept a record for each sum of which a keeper might have more, though nothing was left to do. Without those it grew by 8.8%.
The records of sums that do outweigh their parts must stay as long as their rows, so the estimate of the rows' index now counts them. That test leaves the index out, so this too lowers its figure.
