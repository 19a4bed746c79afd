# A log that was empty at the stop lost its lines

**Found by** the check that opened this round, on real agents.

The log got 1,000 lines while its follower was stopped, and was rotated with `compress`. None counted, and the next follower exited with 0.

**Cause.** Any file with the same inode matches a position at byte 0. The archive was then left out for its place among the others, which went by the files' times.

**Fix.** An archive whose text [is not on the position's list](../which-bytes-are-unread.md) is read. The position also has the time at which the log's file was made, so a later file with its inode does not pass for it.

Random schedules then showed one more silent loss in 1,000: `copytruncate` had pushed the only copy with lines out with empty ones. A new empty rotation beside an unread log is now reported as a truncation.

**Still open.** If the copy goes to another folder, or none is kept, nothing shows that an empty log had lines.

**Tests.** `TestALogThatWasEmptyAtTheStopIsReadFromItsArchiveWithNoTemporaryFolder` and `TestRandomSchedulesOfRotationsAndKills`.
