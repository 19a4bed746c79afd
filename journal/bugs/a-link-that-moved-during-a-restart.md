# A link that moved during a restart doubled its lines

**Found by** the check that opened this round, on real agents.

The log was a link to a dated file, and moved on while its follower was stopped. 1,000 lines counted as 2,000, with no flag. After one more restart every line doubled.

**Cause.** `Resume` took the link's new target for a rotation that it had missed, and opened it again as the log. The next position named both.

**Fix.** [One search](../which-bytes-are-unread.md) now finds the unread bytes, and takes a file once whatever its names. A stored position that names the log twice is mended when it is resumed.

**Tests.** `TestALinkThatMovesOnDuringARestartIsReadOnce`, `TestAPositionThatNamesTheLogTwiceIsMended` and `TestRandomSchedulesOfRotationsAndKills`.
