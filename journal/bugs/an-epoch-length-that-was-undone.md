# Nodes awaited themselves after a change of epoch length

**Found by** an independent test of the operator's tools.

**How it showed.** Four agents ran with epochs of 5 s, then of 2 s for 40 s, and then of 5 s again, on the same folders. Most then reported `name_reused`, and later minutes were exact but stayed owed. A `leave` left answers `partial`.
The simulator showed that the change need not be undone: after any change of `--epoch` on kept folders, no minute turned final.

**Cause.** Each length has its own log and rows, but the roster outlasts the change, so that the nodes stay expected. It had seen each name run at a time of which no log or row of this fleet knew. That is the mark of a process which is cut off.

**Fix.** State of another length gives its names and tombstones, and no sighting or stop.
The nodes that change first then wait for the others. So a node that has no log of the new length covers its ids back to when it began to run with the old one. It goes no further than the roster remembers every debtor, which by default is 39 minutes.

**A wrong guess.** The first version kept each entry's stamp. When only some nodes had changed, the first one back told the rest of a sighting after their stop, and those awaited themselves again.

**Cost.** Eight bytes of saved state, and up to 39 small rows from each node at a change.

**Tests.** `TestAFleetWithANewEpochLengthOwesNothing`, `TestAChangeOfEpochLengthThatIsUndoneLeavesNothingOwed` and `TestANodeThatKeepsItsEpochLengthIsOwedByThoseThatChange`. The simulator now keeps a log and rows for each length, as an agent does.
