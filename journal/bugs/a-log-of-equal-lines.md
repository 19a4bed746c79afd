# A new log with the same lines passed for a copy

**Found by** a tester's fuzzer, on a real agent. A log had five lines of one fixed message. It was renamed to a name that is no known rotation, and its writer made the new file with five more. They were not counted, nothing was flagged, and the follower exited with 0.

A file that begins as the last one did was always taken for a longer copy, as rsync makes.

Its shared lines are still left out, since none may count twice. But that is now a doubt, unless the file is surely a copy. rsync and `sed -i` move a finished copy into place, while a writer creates its log there, and inotify tells which it was.
If the old file still exists, as after `sed -i.bak`, it must also have had 4 KiB. Without inotify only that second rule applies.

Doubting only when the old file still exists was rejected, since a log that is deleted and made again loses its lines in the same way. So was judging by how alike the lines are, which would flag a copied log of health checks for good.

**Tests.** `TestANewLogWithTheSameLinesIsDoubted` and `TestAShortLogThatIsMovedAwayForOneWithTheSameLinesIsDoubted`.

**Cost.** A log that is deleted and copied anew under its own name, as by `install`, flags that epoch, and the follower exits with 1.
