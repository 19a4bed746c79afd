# A restart begins a first sample's wait again

**Found by** a tester, on real agents. A scraper kept no connection open, and the agent restarted a minute into the wait for a new series. The series read 0 for 195 s, and then its whole total.

The saved totals say only whether a first sample has been received, and not how long it has waited.

**Still open.** To carry the wait over was rejected without being built. A restart may turn away the one scrape that a server makes in two minutes. It would then get the total as its first sample, and `increase()` would miss the burst for good.
A late total is the lesser harm.

**A scraper with no lasting connection need not wait so long.** After a burst of errors and a restart, one that came every 15 s had nothing 100 s later. The cause was not the restart: only a second request on one connection counted as a receipt.

Three other signs were considered. A reply that was written in time may still be lost. A clean close proves only that a proxy read it. Neither shows whether a slower server shares the address, and that one would miss the burst for good.
The timing does show it, since a second server breaks the first one's rhythm. So an address whose every scrape has a connection of its own, and comes within a factor of 1.5 of the last interval, has received a page once it has been sent three. That takes 45 s at 15 s.
One scrape out of turn brings back the long wait, for four minutes. The rhythm is saved at a clean stop. The tests are `TestAScraperThatKeepsNoConnectionWaitsThreeScrapes` and `TestServersThatShareAProxyAllGetTheirZero`.

**Tests.** `TestARestartDoesNotProlongAFirstSample` is expected to fail. `TestAPrometheusThatARestartTurnedAwayStillGetsItsZero` shows what the new wait protects.
