# A writer stayed with a rotation that no follower had seen as the log

**Found by** an independent test of the connectors.

A log was rotated twice while its follower was away, and the writer had yet to reopen it. It then put 1,000 lines into `access.log.1`. The follower counted 110 of 1,110, with no warning.

An empty rotation was never opened. One with a few lines was, but what it gained passed for another worker's, and was dropped with a warning.
The last empty rotation is now opened too. At first it had to be the last to have changed, which a tester undid with one late line in an older file. If it was made after the bookmark's log and before the present one, it is taken to have been the log. Where files have no time of birth, its growth is doubted as before.

The test is `follow.TestAWriterMayStayWithARotationThatNoFollowerSawAsTheLog`.
