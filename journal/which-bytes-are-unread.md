# Which bytes of a log are unread

A restart, a rename and a truncation each had its own way to choose among a log's rotations, by inodes, times and order. Those doubled lines and lost them. All three now use one search, which goes by text:

1. A text that has a bookmark is read from there.
2. One that had been passed, or whose file has not changed since, is not read.
3. Any other is new, and is read but for what it shares with another file that is.

## How a position knows what was passed

| Option | Size | Verdict |
| --- | --- | --- |
| The order of the files' times | 0 | It counted 5,025 lines for 3,025. |
| The date in an archive's first line | 0 | It loses logs without dates. It is kept for positions of e10c37fd, and for logs with over 96 rotations. |
| A bookmark for every rotation | Up to 39 bytes each | Only about 40 fit. Not built. |
| A hash of the whole text | 8 bytes each | Every rotation would be read at each start. Not built. |
| **A hash of the first 4 KiB, and the length** | 8 bytes each | Chosen. A gzipped file gives both without being unpacked. |

The list is added to the end of the position, where e10c37fd ignores it.

## What random schedules found

`TestRandomSchedulesOfRotationsAndKills` plays 15 settings of real logrotate and 6 writers that rotate by themselves, with stops, kills inside a chunk, and late compression.
The first version of the search failed 52 of 290 schedules, nearly all where a running follower had missed several rotations:

- It searched only if the last log was still on disk.
- A reused inode made a new rotation pass for a file that had been listed before.
- `renamecopy` passed for an edit of the log.
- An archive passed for unfinished because a later rotation had its name.
- An archive beside a log that was unread, and no longer empty, was no sign of a truncation.

The writers in these schedules never run during a look. For that case the search lists the folder before and after, and starts again if a name has changed.

Trials of 420 runs in which they did lost lines in 11 to 13 runs each, and doubled them in one. The first guess, a wrong head in the position, was a real fault but not the common one.

| Race | Fix | Test |
| --- | --- | --- |
| A position was hashed from a file that had just been truncated, so its copy was read from the start. | It is made from the bytes that were read. | `TestAPositionMayBeTakenJustAfterATruncationThatIsNotYetSeen` |
| An unread log was written, copied and truncated between a look and its listing. The copy was listed as passed. | A listing is dropped if an unread log has changed since the look. | `TestARotationBetweenALookAndItsListingIsRead` |
| An unread log was truncated between a look and its first read, which nothing reported. | Its head is noted at the look. | `TestALogThatIsTruncatedBetweenALookAndItsFirstReadIsReadFromItsCopy` |
| A follower started between a copy and its truncation. | Any rotation may have the bookmark. | `TestAFollowerMayStartBetweenACopyAndItsTruncation` |
| It started inside a `renamecopy`, and took the copy for new. | It remembers a bookmark that it did not find. | `TestALogThatIsCopiedBackAfterAStartIsNotReadAgain` |
| It started between the copy of an unread log and its truncation. The copy was skipped for the log's sake, and then the log lost its text. | Such a copy is neither opened nor passed, and a truncation looks for it from the position's time on. A first fix looked only since the last look, and its test failed now and then. | `TestAFollowerMayStartInsideACopytruncateOfAnUnreadLog` |
| An unread log's position was hashed after a truncation, which then went unreported. | It is made from the head that was seen. | The same |
| It started inside a `renamecopy`, and lost the lines that it had not read. | It reads the file `.tmp` if that has the bookmark's inode. | `TestAFollowerMayStartInsideARenamecopy` |

Before the last three were mended, 7 of 840 runs lost lines, which was reported. Those trials were not repeated.
