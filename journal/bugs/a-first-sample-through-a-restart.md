# A restart begins a first sample's wait again

**Found by** a tester, on real agents. A scraper kept no connection open, and the agent restarted a minute into the wait for a new series. The series read 0 for 195 s, and then its whole total.

The saved totals say only whether a first sample has been received, and not how long it has waited.

**Still open.** To carry the wait over was rejected without being built. A restart may turn away the one scrape that a server makes in two minutes. It would then get the total as its first sample, and `increase()` would miss the burst for good.
A late total is the lesser harm.

**Tests.** `TestARestartDoesNotProlongAFirstSample` is expected to fail. `TestAPrometheusThatARestartTurnedAwayStillGetsItsZero` shows what the new wait protects.
