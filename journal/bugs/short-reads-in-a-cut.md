# Long reads in a cut were far too low

**The problem.** In a cut, a month's total of 1,718,390 read 4,190 with HTTP 200. Twelve real sites of one node showed it on every site that was cut off: 99, 156 and 203 for over a million.
There were two ways to it.

1. No keeper replied, and the reader fell back on its own answers, which reach back an hour.
2. The side had elected stand-ins, which reply as keepers do. A stand-in has the last ten minutes at first, and later what it can rebuild from the groups on its side. The reply did not even say `unsettled`.

**The rule** is in `past/reach.go`. A read fails if it needs rows that its own answers cannot replace, and those rows look like a stand-in's.
The processes' rows can be rebuilt from below, but the live answers are kept only by the history's keepers. So rows that lack both did not come from a keeper.

| The rows | The read fails |
| --- | --- |
| A metric's slice lacks rows, and most of the live answers that slice 0 says it has | Always. Slice 0 is the witness. |
| Slice 0 has epochs that nobody speaks for, lacks both views, or begins within the last hour. Or the regions have less than the fleet. | If all keepers may be out of reach |

A young fleet, a long outage and a full disk leave the same gaps as the second row, which is why it needs a doubt.
An answer of the last minute gives that doubt if it lacks enough nodes. Stand-ins reply 5 s into a cut, before any answer shows it, so a minute that the reader answered ten minutes ago and the rows lack gives it too.

| Option | Verdict |
| --- | --- |
| Refuse every long read while the keepers may be out of reach | A cut of half of twelve sites takes all five keepers of a shelf in 1 case of 132. Both sides would refuse every time. |
| Refuse under doubt if anything is owed | One machine that vanished last week would fail every month's read in a cut. |
| Have the search say that it passed over all five keepers | Dead contacts look the same for as long as they are kept, and it needs a new field in replies. |
| Doubt a read that took over 5 s | Readers share results, so the second sees a quick one. |

**Measured.** `faults.TestALongWindowInACutIsWholeOrFails` cuts off the five keepers of one shelf among fourteen sites, and reads on every node through the cut and the heal.
Before, 863 of about 6,000 reads were short. Now none is, and a third fail.

**What is left.** In the first epoch of a cut, a process that has run for under ten minutes has no doubt yet. Nor has a breakdown that lacks under half of its regions' rows. Both give a `partial` window that is `owed`.
