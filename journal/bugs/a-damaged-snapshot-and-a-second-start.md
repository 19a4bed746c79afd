# A damaged snapshot and a second start

A check from outside damaged a killed agent's files. After two starts, windows had 22 of its writes twice, and had lost 49 that keepers had held.

A row that is rebuilt without its snapshot weighs 1, so that a keeper's copy wins. But one number was both a snapshot's weight and the last entry that it covered.
So the entries stayed, and the next start added them again and gave the result its full weight.

A snapshot now has both numbers. `own.TestADamagedFileDoublesNoWriteAndTakesNoneFromKeepers` damages any one file, and failed in its fourth schedule before.
The crashed epoch's writes are still lost where a keeper has the row. In a row of their own they could count twice, since nothing says which of them the lost snapshot had.
