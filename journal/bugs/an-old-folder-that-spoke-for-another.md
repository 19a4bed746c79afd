# An old folder that spoke for another

**Found by** the check that opened this round.

**How it showed.** A node ran on an empty folder for a while, was cut off, crashed, and came back on its first folder. The minutes of the cut were `final` without its writes, and grew when the second folder returned.

**Cause.** A process with a sound log says that its node sat out every epoch since the log's end. It did learn of the other process, but that one's address was now its own, so it had ended. To have ended was taken for having delivered.

**Fix.** If the last other process ran after the log's end and did not stop cleanly, its epochs up to this start are claimed. Its own folder pays that claim, and so does `peerstat forget`.

**Test.** `TestAnOldFolderDoesNotSpeakForTheEpochsOfAnother`. The case holds on real agents.

**Cost.** After a crash and a restore from an older snapshot, the crash's minute stays owed until the name is forgotten, as it does on an empty disk.

**Limit.** A process that ran only inside a cut has left no row to be known by.
