# A saved write left the log

**Found by** the check that opened this round, on real agents.

**How it showed.** A write got `"saved": true`, and then the disks filled. After a restart on the same folders, its final minute had 0 for 1,500.

**The cause.** The log deleted a row a minute after a peer had replied, or on a lone node a minute after it was made. By then only memory had it. A stop made the same guess after four beats.

**The fix.** The log also needs the row to be saved, by the node's own store or by a peer. A stop relies only on a keeper whose reply says that its disk is up to date. See [the rule](../letting-go-of-a-row.md).

**Its cost.** One flag in a reply, and no bytes. A stop among keepers of e10c37fd compares each shelf with one of them.

**Tests.** `TestTheLogKeepsARowThatNoDiskHas` and `TestAStopDoesNotTakeAPeersMemoryForADisk`.
