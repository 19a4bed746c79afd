# A log that was empty at the stop lost its lines

**Found by** the check that opened this round, on real agents.

The log got 1,000 lines while its follower was stopped, and was rotated with `compress`. None counted, and the next follower exited with 0.

**Cause.** Any file with the same inode matches a position at byte 0. The archive was then left out for its place among the others, which went by the files' times.

**Fix.** An archive whose text [is not on the position's list](../which-bytes-are-unread.md) is read. The position also has the time at which the log's file was made, so a later file with its inode does not pass for it.

Random schedules then showed one more silent loss in 1,000: `copytruncate` had pushed the only copy with lines out with empty ones. A new empty rotation beside an unread log is now reported as a truncation.

If the copy went to another folder, or none was kept, nothing showed that an empty log had had lines. A position now has an empty log's time, in 9 more bytes. One that is still empty and has another time is reported as truncated, also after a mere `touch`.

**What no design can tell.** These two histories leave the same inode, size, text and times:

1. While its follower is stopped, an empty log gets lines A, is truncated with no copy in reach, and gets lines B.
2. It only gets lines B.

To flag the first would flag every start on a quiet log.

**Tests.** `TestALogThatWasEmptyAtTheStopIsReadFromItsArchiveWithNoTemporaryFolder`, `TestLinesThatAreCopiedAwayFromAnEmptyLogAreMissed` and `TestRandomSchedulesOfRotationsAndKills`.
