# A new log with the old one's inode passed for a truncation

**Found by** an independent test of the clients. A follower was stopped while logrotate ran two or three times with `create` and `compress`. It then said that the log was truncated, and exited with 1, though all 770 lines had counted. e10c37fd does that too.

**Cause.** Compressing a rotation frees its inode, and a later log may be given it. The follower took any log that had its bookmark's inode and not its text for a truncated one.

**Fix.** The log is a new file if the bookmark is found in a copy that was made after the old log, and the log was born after that copy. An inode is freed only once its copy exists, whereas a log under `copytruncate` is older than its copies.
To compare only the two logs' births would be shorter. But an overlay file system may give a file of its image a new birth at the first write, and `copytruncate` would then go unflagged. That case is reasoned, and tested only with a forged position.

**Measured.** In 28 restarts of a real follower, 11 met the old inode. None was flagged, and every line counted. With `copytruncate`, all 6 restarts were flagged. 1,000 random schedules of rotations and kills passed.

**Cost.** None. The doubt stays where the file system has no times of birth, or gives the copy and the new log the same one.

**Tests.** `follow.TestALogWithTheOldInodeIsDoubtedUnlessItWasBornAfterTheCopy`. `follow.TestAFollowerResumesThroughRotations` had demanded the false doubt, and now forbids it.
