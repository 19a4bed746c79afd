# A follower counted a whole log again, missed a file, and exited 0

**Found by** a tester, on real agents.

**Two copies.** Someone copied the log to a dated name, and `copytruncate` later made a second copy. The count was 50,300 for 200. Every copy after the first was taken for a later truncation's, and read from its start.
Now each copy starts at the place that had been reached, if it has it, and skips what it shares with the copy before. A copy without that place is read only if it is newer than the last look.

A second tester found the same at a rename: `cp app.log app.log-20270101; mv app.log app.log.1` between two looks gave 5,200 for 100, unflagged. The copy passed for a file that had been the log meanwhile.
Such a file now skips the text that it shares with any known one, and is flagged. The test is `TestACopyThatIsMadeAtARenameIsNotReadAgain`.

**Rotations under other names.** While the follower was held up, the log rotated twice to names such as `app-2027-01-06T05-40-01.000.log`. It counted 200 for 300 with no flag, since it knew only names that begin with the log's.
Now it finds the old file by its inode, and doubts if a file of the same name but for its numbers has been written since the last look. If the old file has left the folder, it doubts whenever that look was over 250 ms ago.
The file in between is not read: under a name that is only a guess, it may be another writer's log. Two rotations into another folder within 250 ms went unseen at first.
Now the follower asks Linux where the old file has gone, and looks for such a file there too (`TestQuickRotationsIntoAnotherFolder`). A file that was deleted, or went to a third folder, leaves nothing to find.
Doubting every such rotation would flag all logs that are rotated so, so now [the kernel counts them](logs-that-came-and-went.md).

**The exit status** was 0 after lines had been left out, since a doubt about the log only flagged the metrics. Now any such doubt makes it 1.

**The cost.** A follower of a log that is rotated by `copytruncate` now always exits 1. One that is held up across a single rotation into another folder flags that epoch.

**Tests.** `TestTwoCopiesOfOneLogAreReadOnce`, `TestRotationsToOtherNamesBetweenTwoLooksAreDoubted` and `TestAFollowerThatLeftALineOutFails`.
