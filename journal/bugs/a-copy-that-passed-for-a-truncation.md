# logrotate's renamecopy made lines count twice

**Found by** a tester, on real agents: 130 lines for 125, in a flagged epoch.

`renamecopy` renames the log, creates a new one, and only then copies the old one to `access.log.1`. If a look came before the copy, and the new log had its first line by the next,
the follower took the copy for that of a log that had been filled and truncated unseen. It had read nothing of the new log, so it read the copy from its start.

Such a copy is now read only past the text that it shares with an earlier log, as one that is found at a rename already was. The epoch is still flagged, since a log whose lines are all alike may really have been truncated.

**Test.** `TestACopyOfTheLastLogIsNoTruncationOfTheEmptyOne`.

**Cost.** A truncated log that began with the very lines of an earlier one loses those, in a flagged epoch.
