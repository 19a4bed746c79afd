# A log's position was lost in a long absence

In a long run of real agents, one was killed and came back on the same disk 68 minutes later. It said that its position was lost, and skipped 9,774 lines that were still on disk.

A new process asks its keepers whether the node ran on without this log. By then they had added the dead process's minutes up into an hour, and a read spans whole rows. So a process that died at 20:38 seemed to have run until 20:59.
Now the check takes an epoch that the process is sure to have reached: its first counted one, plus the number that count it. An exact last epoch in each row would have changed a saved format for no gain.

The first test passed, and so proved nothing. Its read gave minutes, probably because the node's rebuilt last row had already made the hour stale. In a region of eleven, 12 of 21 cases failed: all that should have given a position after 68 minutes or two hours.
`TestAPositionOutlastsALongAbsence` now has eight ways to go and come back, and absences of up to three days.

## Others of its kind

We then went through all that must outlast an absence. Each of these failed its new test first.

| Case | What happened | Now |
| --- | --- | --- |
| A follower is killed again while it catches up | It lost the archives that it had not begun, since a bookmark at offset 0 fits any file. With over 32 rotations it lost the earliest. | A position names only rotations that were begun. |
| The log was empty at the position, and a later one has its inode | The archives in between were skipped, with no flag. | Such a bookmark proves nothing. |
| The last file read has been deleted, or a follower is held up through several rotations | All later archives were skipped, with a flag. | One whose first line is dated after the position is read. Its file's time cannot tell, since that may be when it was compressed. |
| Rotations in xz, zstd, bzip2 or lz4 | They were not seen. | They are flagged. |
| 1,024 short-lived feeders write while a follower is away | It was forgotten, and began at the end without a word. | Feeders with a position keep half the table. |
| A node on an empty disk takes 19 s to join | Its 20 s of waiting for its predecessor's last row were over at once. On 75 overloaded agents that doubled a retry and lost two lines. | The wait begins when it joins. |
| The roster knows only an early epoch of the predecessor | The stop seemed long ago, so there was no wait. | Later rows overrule the roster. |

One of three real agents was then given a position three days old and 72 gzipped rotations, and was killed four times while it caught up. A peer's window had all 129,600 lines 50 s after the last start. With e10c37fd it stayed at 8,550.

Three limits stay, and the manual has them. On an empty disk a position is found for six hours: to ask for five days would make each new node's keepers read all their hours. The follower now says when it starts at the end.
An OTLP running total is exact after 20 minutes. After two hours or three days it starts from a new base, and doubles nothing. Scraped totals are not logged.

## A kill while the position is awaited

In a later run an agent was killed and put on a snapshot that was 29 s old. Two other nodes were away, so it was to ask its keepers for two minutes. It was killed again 74 s after it was ready, with its disk intact. The next process warned, and skipped 176 lines.

A follower opens the log at its end before it asks, and goes on from there if it gets no position. That place reached the disk only with its first named write, which must wait for the keepers. `TestAKillWhileAPositionIsAwaitedSkipsNoLine` showed the loss with real agents and an empty disk.

| Option | What it would do |
| --- | --- |
| Send an empty named write at once | Its number may be one that the predecessor used, and taking it ends the wait for that one's marks. |
| Keep the place in a file of the follower's | A restored copy of that file would read lines twice, which is worse than the loss. |
| **Send the place with the question, and keep it in the table of feeders** | Shipped. Such a *start* is dropped by any later write or mark of its feeder, and by any process that is known to have run after it. |

That mended the test, but not its kind. With four random ways to go and come back in a row, a model of a follower failed in 46 of 120 draws before the change. The question itself did not outlast a process.
One that had lived for an epoch left a log that passed for whole, so the next did not wait. One that stopped while it waited left no last mark, so the next took it for a crash, and dropped a clean stop's position.

Now a process passes on its *gap*, in its log and in its last mark: which of its predecessors it has no word from. The next goes back through those until it finds a stop that lacked nothing.
A process that stops before it has joined closes no epoch, so it dates its marks as its log is. A position that was given up stays void in later marks, or a later process would learn it again from the old row.

`TestASnapshotFromTheWaitForAPositionHasNoLineReadTwice` restores a snapshot that has a start.

## A line in the wrong minute

The same run's checker found a line in the minute before the one in which it was written. The checker was wrong. It noted 21:05:00.003, and then dated the line `21:04:59` by another call to the clock, probably the kernel's coarse one.
The agent was away at the time, so the line counted by its own date, as the manual says.
