# A followed log counted other files' lines, and its own twice

**Found by** the review of 78fb152.

Three faults, none of them flagged:

| what | got | right |
| --- | --: | --: |
| The log is a symbolic or hard link to a dated file, and the link moves on | 2,100 lines | 1,100 |
| Another worker writes `access.log.8081` beside `access.log` | 800 lines | 200 |
| The writer rotates inside the number `1507` | a reading of 7 | 1507, or a flag |

The first two had one cause: any file with the log's name, a number and a recent time was taken for a rotation, and read for good.
The file behind the link was opened under both names. The third came from reading each file as if it began with a line.

Now a name only makes a candidate, and a port or a process id does not even that.

- A file is open once, whatever its names.
- One that stood beside the log is not one that was the log between two looks. It is known by its inode and its last bytes, since inodes are given out again.
- One that was never seen as the log is only a guess. If it grows the metric is flagged, and its lines are left out unless the log is empty.
- A link that goes back to an old file is followed from that file's end, flagged.
- If a file ends inside a line when the next begins, the next one's first line is left out, flagged. Joining the two was rejected: the half line may be a dead writer's.

Skipping only the link's own file cured the first row and left the rest of the kind. Looking only at the files that were there at the start missed a worker that began later.

The cost: a writer that had not reopened its log when the command started was counted without a flag, and is now flagged until it reopens.
A live log that is named like a rotation, such as `access.log.2`, can keep the metric flagged until it is renamed. The message names it.

The tests are in `internal/ingest/follow/neighbours_test.go`.
