# A minute had one view's counts and the other's figures

The check that opened this round found it. A node was cut off after the last answer had counted it, and before its row had left. Another node had a dated write. The minute read 10,030 of 11,030, from 6 of 6 nodes, and `final`.

Each metric came from the view that had more of it, and the counts from the one that owed less.

Rows now say whether they have readings that no answer has. If they do, the live counts no longer hide what the rows lack. The minute reads 5 of 6, and is owed until the row comes. That costs a few bytes in rows with dated writes.
`faults.TestARowThatOnlyALiveAnswerHasIsStillOwed` shows it. If the row never comes the minute stays short, and says so: see [what is left](../final-from-evidence.md#what-is-left).
