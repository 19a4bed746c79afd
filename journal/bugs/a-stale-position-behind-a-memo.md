# A stale position behind a memo

A full disk must remove the table of feeders, so that the next process knows its log to be behind. The log removed only the first file that it failed to write, and tried no other.
If that was a file of OTLP's memos, the old table stayed. After a crash with no keeper in reach, a follower would have read lines again, and OTLP growth would have counted again.

We found it by reading, and `own.TestALogIsKnownToBeBehindWhicheverFileMeetsTheFullDiskFirst` then showed the stale position. A failure now removes every index that is waiting.
