# A backup that was restored under another region read lines again

The check that opened this round found it: 1,116 lines for 558, with no flag.

The state file says when it was made, which tells a copy. That was ignored if the file had another region or name. And the node asked the keepers of its new id, who knew of no later process.

Now any node's file tells a copy. The table of feeders has its node's id, and after a change of region the former id's rows are read too, which finds a disk's snapshot as well. If that id ran on, positions and memos are given up.
Its marks are not taken over, since it may be another node that still runs. If its keepers cannot be reached, the log is believed: a whole region may have moved.

`TestOnlyAnOwnersOriginalFileIsRead` and `TestAPositionMovesToAnotherRegionUnlessTheNodeRanOnInItsFormerOne` show the two halves. It costs one more read after a change of region.
