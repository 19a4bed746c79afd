# A node that was forgotten by count stayed owed

A tester of the operator's tools found it. After `forget --region` or `--keep`, a new machine took the name within a second. The crash's minute stayed owed, and `forget NAME` was refused.

Neighbours cover a forgotten node's silence only if no successor is up by their next close. To forget by name wrote the silence off for that reason, and to forget by count did not.

It now writes off the region's silent nodes, up to 64, if it keeps only the running ones. The first try failed for a whole region, whose names the order takes before they can be listed, so that is written off by its ids.
That costs a small row for each minute. A `--keep` above the running nodes cannot say whose debts end, and is as before.
`faults.TestANodeForgottenByCountOwesNothingThoughItsNameIsReusedAtOnce` shows it.

**A second fault.** `forget NAME` exited with 0 before its write-off was on a disk. If every agent was killed at once, the node was owed again.
The reply now waits up to 9 s for the rows and the state to be saved, and is an error if they are not. `agent.TestAForgetIsOnDiskWhenItIsConfirmed` shows it for the rows. An agent with no folder still replies at once.
