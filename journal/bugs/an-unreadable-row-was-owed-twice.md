# An unreadable row was owed twice

**Found by** a tester, in the simulator.

**How it showed.** With no copy of one node's minute readable, that minute's `owed` was 12 node-epochs, and not 6.

**Cause.** The row's stand-in says that its node is awaited. The cover lacks that node too, and the two were added.

**Fix.** `summary.Settle` takes off each such node that the cover lacks. The stand-in still says so, since another row may cover its id.

**Wrong guess.** The first fix lowered the count before the two views were compared. They then tied, the processes' census was chosen, and the window showed an `owed` of 1.

**Test.** `faults.TestARowThatCannotBeReadIsOwedOnce`. No format changes.
