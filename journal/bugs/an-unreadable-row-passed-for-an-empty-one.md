# An unreadable row passed for an empty one

**Found by** a tester, on real agents with no fault.

**How it showed.** Dated writes of many names to one old hour made a row that the encoder wrote and the decoder refused. The window had 1 order of 201, and was `final`.
A row of over 32 MiB went the same way: 1 order of 101.

**Cause.** `Figures.decode` gave an empty body for any row that it could not read, and the sum kept that row's weight. The reasoning was that its node is then owed.
That holds only for a row with a cover, and nothing awaits a dated write. `Put` dropped a long row, and a sum that failed or grew too long was noted as done. Each only raised a counter.
The store also skipped a damaged entry of a file's index with no report.

**Fix.** Such a row is *flawed* (`settle/flawed.go`). A read that needs it fails, and goes to another replica. A sum takes a stand-in that owes the period, names a process's node, and weighs one less, so that a sum with the row replaces it.
A sum that is too long does that with its largest part. The node keeps the row for as long as its hour, and its own in the log. It reports `rows_unusable`, and seeks one other copy from peers, its log or the row's parts.

| Other option | Why not |
| --- | --- |
| Treat it as a row that the disk cannot give | The node then declines to be a replica. A row that nobody can decode would make every node decline in turn. |
| Delete it, so that peers send theirs | If all copies are alike, all are deleted, and a later release might have read them. |
| Fail the whole sum | Nothing above would show that a dated write is missing, and the cluster's other nodes would wait too. |

**Wrong guess.** Flaws were first recorded by key and weight. Two sums of one job then found the same bad copy, and the second blamed the good one that had just replaced it. They now have the body's hash.

**Left.** If no copy can be read, `forget` does not end the wait. It ends after eight days, as `written_off`. `forget` acts on claims, and a stand-in has none.
A node whose own minute is flawed is owed twice in each epoch: no row covers it, and the stand-in awaits it. Without the second, another process of that name could cover it, and the minute would be `final`.
Both would change what stored sums hold. `faults/window_flawed_test.go` shows them.

**Tests.** `settle/flawed_test.go`, and `body.TestARowThatDoesNotFitIsOwedAndSpoilsNoOther`, which had demanded the empty body.

**Cost.** None without such a row.
