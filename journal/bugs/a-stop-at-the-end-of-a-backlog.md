# A follower that had read everything said that it had left lines

**Found by** `TestAnOldBacklogOnlySettlesAtItsOwnTimeOrFlagged`, once, under the race detector.

**The cause.** A follower learns that it has caught up only from a read that finds nothing. A stop that came between the backlog's last chunk and that read ended with "the rest of the log is left for the next run", though none was. No line was lost.

**The fix.** At such a stop it reads once more. If that finds nothing, it ends as usual. Otherwise it delivers that chunk too, and leaves the rest.

**Test.** `logfeed.TestAStopAtTheEndOfABacklogLeavesNothingForLater`.
