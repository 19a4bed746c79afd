# A change of region that is undone reads a log again

An independent test of operations found it, and it is still open. A node that followed a log ran for three minutes in another region, and came back on an empty disk. Keepers gave it its old position.
Windows had 9,477 lines for 5,256, and three `final` minutes were doubled with no flag. A change of name does the same, and so does a backup from before the move.

To the returning process this looks like three minutes of downtime, after which it must resume. The process in between may have had an empty disk too, so it cannot tell the old id's keepers.
To know, a position would have to be kept under the log's identity and not the node's. That has not been tried. To give no position would lose lines at every slow restart on an empty disk.

So the lines still count twice, but are flagged: if only keepers had the position, and it is over a minute old, what that feeder dates before the start is `incomplete`.
The cost is that a plain absence of that length on an empty disk has its dated backlog flagged too, though it is exact. A node that comes back to its untouched folder has no flag.

`TestABacklogFromAPositionThatOnlyPeersHadIsFlagged` shows the flag, and `TestAPositionIsNotGivenOnceAnotherIDHasReadOn` is expected to fail.

The finder also reported that a backup doubles lines when it is restored under another region. Its script had started e10c37fd there by mistake. With this release that case gave 1,485 lines of 1,487, flagged, before any change.
