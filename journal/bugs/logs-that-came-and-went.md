# A log that came and went between two looks left no flag

**Found by** a reading of the code, after [the fix for rotations under other names](copies-and-unseen-rotations.md).

A log was replaced twice within 250 ms, and the file in between was deleted, compressed or put in a folder of its own. Its lines were not counted, and nothing was flagged.
The follower looked for that file by its likely name, and otherwise trusted any quick replacement. No search finds a file that has gone.

Now inotify counts the files that are put at the log's path, or at a link or folder on the way to it. Each must be one that the follower reads, or the epoch is flagged.
The count is read without waiting, as part of each look, so it needs no thread and no timing. The search by name and the 250 ms are gone.
The first version counted two arrivals as one, because the kernel merges equal events that follow each other. Asking for departures too keeps them apart.
fsnotify was not used: it delivers events later, from a goroutine, and on macOS it compares listings, which miss the same files.

Where no arrival is reported, only a rotation to a name beside the log is trusted, since a file in between would be found there too.
A link's new target is watched from the look that finds it. So a second program that rotated that target before the look would not be counted.

**The cost.** A follower takes one inotify instance. Outside Linux, and on NFS, each rotation to another name or folder flags its epoch and makes the exit status 1.
An empty file in between is flagged too. On Linux a follower that is held up across a single rotation into another folder no longer flags it.

**Tests.** `TestALogThatCameAndWentWithoutATraceIsDoubted`, `TestOnlyTheSecondReplacementBetweenTwoLooksIsDoubted` and `TestALogThatCameAndWentIsDoubtedWhateverFollows`.
