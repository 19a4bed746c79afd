# Later minutes stayed owed after most disks were lost at once

**Found by** the check against the promises, on b23be3d4. It is **open**. e10c37fd does not show it.

**How it shows.** Five of nine nodes are killed together, and start on empty disks under the same names and addresses. Every later minute is `owed` by one to three of them, and is not `final`. The figures are right, and those nodes report `name_reused`.
That was so in 5 fleets of 5, and in 1 of 4 that lost three disks. `forget` of the names ended it within a minute.

**The likely cause.** A process awaits an earlier one of its name, unless it has that one's seat. The seat is only in the earlier one's rows, and here all their keepers lost their disks.
The simulator agrees: of nine nodes, it shows with seven or eight lost, and did not with one, three or five.

**Why it is open.** The roster outlasts those disks, and could have the seat. But the successor's label replaces its predecessor's, so entries would need another field with its own rule of joining.
And the lost rows may have had claims on a third process of the name, which is cut off. To go by the seat alone would call minutes final without that one. Neither was built.

**Test.** `faults.TestLaterMinutesAreFinalAfterMostDisksAreLostAtOnce` is expected to fail.
