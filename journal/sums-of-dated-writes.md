# Sums of dated writes

**Problem.** A dated write reopened the sums of its minute. If their parts had been lost, the new sum was the lighter and was ignored, or the heavier and displaced the old.
[Grafts](bugs/sums-that-outlived-their-parts.md) mended most of that with 560 lines. But every slice of every sum then named its late rows, a small write of a backfill cost 14 KB, and three cases stayed wrong with no flag.

**Decision.** The key of a dated row has the minute in which it was confirmed, at every level. A later write so has sums of its own, and needs no old row. The history and reads add bookings up as periods, before the live answers are compared, so a window's counts and flags come out as before.

- A write that is dated in the open minute has no booking. It travels with its node's own minute, so a feeder that dates everything costs no more rows, and covers do not outrun it.
- Above the process, an hour's bookings are rolled into one. For dates of over six hours ago, hours that are booked by the minute stand in until then, and go an hour later.
- Such a backfill is one row for each hour and epoch. It was one for each minute, which was sent twice: as a minute that peers refused, and as its hour.
- The history rolls up its own minutes just before they expire, if their hour has not come from below. Otherwise a later backfill would be added to less than the history has, and be hidden by that.

## What each change gains

Three of six simulated nodes each write 24 counters into every minute of one hour, in each of 12 epochs. The figures are bytes between agents for each write, of one run.

| Build | A day back | Two hours back |
| --- | --- | --- |
| ac96335f | 14,359 | 22,361 |
| Bookings in place of grafts | 6,067 | |
| And one row for each hour of a backfill, and small requests compressed | 574 | 3,506 |

The last two changes were measured only together on the wire. Before compression, the first cut the bodies of processes' rows from 8.0 MB to 0.1.
Two hours back is still over the aim of 2 KB. Each write there changes another minute, whose 13 slices go to eleven nodes again. Summing a booking only every 30 s should halve that, and would delay each write by as much, so it was not built.

Scattered dates cost rows. Nine simulated nodes took 10,800 writes of six counters in five minutes, dated anywhere from now to three days back:

| Build | Bytes a write | CPU, on a shared machine | Rows held |
| --- | --- | --- | --- |
| ac96335f | 8,709 | 85 s | 126,725 |
| Bookings | 1,998 | 29 s | 262,850 |

The further rows go with their minutes, or an hour after their booking's hour. A quarter of that CPU finds the sums that are due. Making 256 in one job, and not 64, gained nothing that we could measure.

## Wrong guesses

- We expected the names to be nearly all of the cost. They were under two thirds.
- We first compressed single rows of any size, and paced by the compressed bytes. A strained node could then send many times the rows. Pacing counts plain bytes, and large rows go as they are.

## Other options

| Option | Why not |
| --- | --- |
| Book by the hour alone | A write ten minutes after a loss would meet the same stranded sum. |
| Book by the epoch | Six times the rows, for a gain only within the minute of the loss |
| One boot for all the minutes that a writer dates in one booking | A process's hour could then grow after its minutes were shed, and would no longer show which of a feeder's numbers have arrived. |
| Add dated sums to the finished window | A window no longer knows its epochs apart, so it could not say which missing ones a metric fills. |
| A hash sum of its bookings in the writer's own row | A reader would need all rows of the six days after its window. And a row that comes late to a stranded sum comes with an own row that is stranded too, so the hash would not arrive. |

## A row that comes late to its booking

Two nodes can share a booking. If one's row is lost with all its keepers before the other's has left, the sum had only one of them, with no flag.
Grafts had held that case. An independent reading of the tests found that `settle.TestRowsOfOneBookingCountThoughOneIsLostBeforeTheOtherLeaves` had been made an expected failure.

We ran that scenario on settlement alone, with 24 simulated nodes and 40 seeds. In 10 the cut-off node was among the keepers that lost their disks, and those are left out.

| Case | Runs | Its write is lost | The other's is lost | A write counts twice |
| --- | --- | --- | --- | --- |
| No disk is lost | 40 | 0 | 0 | 0 |
| The cut-off row is the lighter | 30 | 11 | 0 | 0 |
| The rows weigh the same | 30 | 11 | 0 | 0 |
| The cut-off row is the heavier | 30 | 0 | 11 | 0 |
| Its writer deletes it, and books it anew at the heal | 30 | 0 | 0 | 0 |
| The same with two nodes cut off, and no disk lost | 40 | 0 | 0 | 40 |

So the late row can also displace a write that had reached the history. Of these mends, the first and the last were built:

| Option | Verdict |
| --- | --- |
| Book a row anew when it arrives late | It passes the test, and doubles the write after an ordinary cut. The writer's side already has the row under its old key. A lone writer cannot tell a lost row from a lost reply either. |
| Mark a sum that differs from its keeper's rows | Weights and checksums show that two sums differ, but not whether one contains the other. A sum that displaces another looks like ordinary growth. |
| A booking for each writer | It is exact, but the history would take a row from every writer. |
| A booking for each writer only while it is cut off | Nothing counts twice, as the key is fixed before the row exists. It leaves the epoch and a half before a node notices a cut, and a node that crashes. It changes stored keys. |
| Book by the fingerprint of the total that counted the writer | A node can be cut off between that total and its row's leaving. Any key that is fixed before delivery has such a gap. |
| Name only a sum's direct parts, with their weights | A lost row and a late one may be in the same part, whose cache is lost too. |
| Keep the rows wherever their sums are | A large region's keepers would take a row from every writer. |
| A booking's sum lists its processes' rows | **Chosen** |

**The rule:** a booking's sum replaces a copy only if it has all of that copy's members. Otherwise it waits in memory as a rival, and after 20 s the node fetches the rows that only one of the two has, and adds them to the other.

That is a graft again, but of one kind. The old ones had a path for a lighter sum, one for a heavier and one for a tie, and a reply that told a maker of heavier copies. Three things made those one:

- Each member adds a hash to the weight. So sums with different members never tie, and the usual digests show that they differ.
- A keeper asks for any copy whose weight differs, lighter or not. So the two always meet at a keeper, and nobody has to fetch a sum.
- The copy on disk stays until one contains it. So no read loses a write that it has shown, and a crash only makes peers offer the rival again.

A process now numbers its made-up boots in order, so its rows of an hour are one range. The lists are in `settle`, and bodies know nothing of them.

| Bytes between agents for a write, as above | Before | With members |
| --- | --- | --- |
| A day back | 574 | 625 |
| Two hours back | 3,506 | 4,933 |

Two hours back, each epoch's 60 rows go to 60 sums, so each is a range of its own there. Undated sums have no list, and a calm day costs nothing more.

The test now passes on 40 seeds with each of the three weights. `TestEveryDatedWriteOfWhichACopySurvivesCountsOnce` cuts off or crashes up to four writers, and then empties the keepers of two clusters and sometimes a group, from ten minutes to seven hours later. In 600 seeds it lost and doubled nothing.

**What is left.**

- A sum of over 16,384 ranges lists none, and goes by its weight. The grafts' limit was 4,096 rows. Lists of a whole fleet of 200,000 writers would be over a megabyte in each slice of each minute.
- If each of two sums has members whose rows are lost, neither can be completed. The keeper keeps its copy, with all that could be fetched, and its windows are not final. That happened in 2 of those 600 seeds, with right figures: a slice lists all the rows of a block that has any metric in it, so the rows in dispute had none.
