# Rotations that were compressed late counted again

**Found by** the check that opened this round, on real agents.

A job compressed three rotations while the follower was stopped. 3,025 lines counted as 5,025, with no flag.

**Cause.** An archive was taken for unread if its file was newer than the one that had the position. An archive may have the time of its making.

**Fix.** A position [lists the texts that have been passed](../which-bytes-are-unread.md), and those are not read under any name or date. By the same rule, another writer's `access.log.2` that grows during a restart is flagged, where it had been counted.

**Tests.** `TestRotationsThatAreCompressedLateAreNotReadAgain` and `TestAnotherWritersLogIsNotCountedAfterARestart`.

**Cost.** A position takes 11 bytes more, and 8 for each rotation.

**A tester then found** that a rotation with only a header line made every later one pass for that file, grown. A short text that is still there as it was is now no such sign. `TestARotationWithOnlyAHeaderHidesNoLaterOne` shows it.
