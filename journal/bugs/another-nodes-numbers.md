# A node on a copied folder swallowed its feeder's writes

The check that opened this round found it. A new node started on a copy of another's folder. Its own program used the same feeder id from number 1, and got 100 duplicates: nothing was counted.

The table of another name lost its positions, but kept its numbers. Now a known copy keeps only how far they went, to flag those writes.

To drop them under any other name would double a retry that spans a rename. But a disk's image is no known copy, and looks just like a rename. So there the feeder's next write decides: its last number or a later one keeps them, and an earlier one or 1 drops them.
The cost is that a retry of number 1, or of any but the last, counts twice across a rename and a reboot, flagged.

At first that held for every change of name or region, and a tester got 25,023 for 13,023 after a plain move. A process in [its predecessor's seat](a-rename-dropped-positions.md) is no clone, so it now keeps all numbers.

`TestAnotherNodesNumbersSwallowNoWrite` and `TestANodeThatKeepsItsSeatKeepsItsNumbers` show the two sides.
