# A follower's restart across a close lost lines with no flag

**Found by** a tester, on a real agent. A follower was killed 0.15 s before a close and restarted 0.1 s after it. The 50 lines in between were in no epoch, and none was flagged.

A follower's promise lasts half a second, since a line from just before a close may count after it. So the dead one's was not overdue at that close, and its successor took it over before the next.
The successor flagged its first epoch only if the log had been written in that very epoch.

Now it also does if the log was written in the second before it: half for the promise, and half for file systems that date in whole seconds. The date of a rotation that is already compressed counts too.
The flag is on the later epoch. To flag the earlier one, every healthy follower's promise would have to be overdue at every close.

**Tests.** `TestLinesBetweenTwoFollowersAreMissedAcrossAClose` and `TestLinesThatWereArchivedBeforeOpenHaveTheirDate`.

**Cost.** A follower's first epoch is flagged a little more often.
