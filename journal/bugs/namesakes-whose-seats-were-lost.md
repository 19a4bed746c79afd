# Later minutes stayed owed after most disks were lost at once

**Found by** the check against the promises, on b23be3d4. It is **open**, and has no test. e10c37fd does not show it.

**How it shows.** Five of nine nodes are killed together, and start on empty disks under the same names and addresses. Every later minute is `owed` by one to three of them, and is not `final`. The figures are right, and those nodes report `name_reused`.
That was so in 5 fleets of 5, and in 1 of 4 that lost three disks. `forget` of the names ended it within a minute.

**The likely cause.** A process awaits an earlier one of its name, unless it has that one's seat. The seat is only in the earlier one's rows, and here all their keepers lost their disks. No fix has been tried.
