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

**Evicted minutes.** That last doubt refused a healthy fleet: keepers at `--max-history` drop minutes of the last hour, so from its tenth minute every long read got 503.
A reader that finds such a gap now asks the keeper up to when it has evicted, and doubts only later gaps. Other reads cost nothing more.
Every node evicts, though, so a stand-in has that excuse too: believing any node gave 812 for a million, early in a cut. So only one that has kept the shelf for two minutes has it, and by then answers show a cut.
A keeper that is new or has restarted thus has such reads refused for two minutes, and until it next evicts. That ends within the hour in any case.

The refusal had hidden a second fault, which at first looked like the stand-ins' doing, until it showed with no cut: 826 for a million.
Live answers stood in for the evicted minutes, so the window was divided inside an hour whose earlier minutes were gone too, and neither part took that hour's row.
Such a window is now read a second time with the whole hour from the keepers. The larger wins, since an hour that lost minutes while it was open is short.
The tests are `faults.TestLongReadsWorkOnceRecentMinutesAreEvicted` and `faults.TestStandInsThatEvictAreNotTakenForKeepers`.

**What is left.** In the first epoch of a cut, a process that has run for under ten minutes has no doubt yet. Nor has a breakdown that lacks under half of its regions' rows. Both give a `partial` window that is `owed`.
