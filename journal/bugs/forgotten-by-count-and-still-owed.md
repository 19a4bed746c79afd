# A node that was forgotten by count stayed owed

A tester of the operator's tools found it. After `forget --region` or `--keep`, a new machine took the name within a second. The crash's minute stayed owed, and `forget NAME` was refused.

Neighbours cover a forgotten node's silence only if no successor is up by their next close. To forget by name wrote the silence off for that reason, and to forget by count did not.

It now writes off the region's silent nodes, up to 64, if it keeps only the running ones. The first try failed for a whole region, whose names the order takes before they can be listed, so that is written off by its ids.
That costs a small row for each minute. A `--keep` above the running nodes cannot say whose debts end, and is as before.
`faults.TestANodeForgottenByCountOwesNothingThoughItsNameIsReusedAtOnce` shows it.

**Still open.** `forget NAME` exits with 0 before its write-off is on a disk. If every agent is killed at once, the node is owed again.
