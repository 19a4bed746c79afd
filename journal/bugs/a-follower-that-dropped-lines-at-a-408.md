# A follower dropped its lines at a 408

**Found by** the check that opened this round, on real agents. The agent was paused with half of a request read, and then refused it for taking too long. The follower reported those lines as lost.

**Cause.** 408 was not among the statuses that are tried again. Nor were a proxy's 502 and 504.

**Fix.** All three are. After the last two the write is in doubt, so a receipt that calls it a duplicate is not taken for a sign of a second follower.

**Test.** `TestLinesWhoseRequestTimedOutCountOnce`.
