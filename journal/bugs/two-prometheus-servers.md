# A second Prometheus missed a burst, and a page ended with its slow node

**Found by** a tester, on real agents and real Prometheus servers.

**The zero of a new series.** Two servers on one host scraped one page, and the slower saw growth of 0 for a burst of 12,000. The zero that starts a series was given once to each address, so one used up the other's.
By the same rule, one server that came from two addresses could get a zero after a value, and count the total twice.

Giving the zero once to each connection would have cured the first and made the second common, since a server reconnects. Now a series is 0 for all of a page's scrapers until each connection has had that zero.
The cost is that a new series waits for the slowest scraper, and for two minutes if one has gone or never keeps a connection. For two minutes after a start with no saved totals, an unknown address still gets a zero of its own,
since it may have scraped the last process. The tests are `TestEachPrometheusOnOneHostGetsItsZero` and `TestPrometheusSeesANewCounterAtZeroFirst`, which used to expect a value for one address before the other had its zero.

That fix first forgot a scraper after those two minutes, so one that scraped more rarely lost its zero, which a tester found. An address now keeps its own last scrape (`TestAPrometheusThatScrapesRarelyGetsItsZero`).
That let a server which went back to an earlier address get a zero after a value, which [a later rule](no-zero-after-a-value.md) prevents.

**`peerstat_incomplete_total` was 7 for 16** after a late first scrape. Old epochs are read in windows, and a window gives the most incomplete nodes of any epoch, not their sum.
A window with any is now read epoch by epoch. That takes longer, and epochs that are no longer kept singly count as omitted. The test is `TestIncompleteNodesAreAddedUpOverEpochsThatAreReadLate`.

**`PeerstatP99High` ended when its one slow node of twelve crashed.** The rule distrusted an answer only for a missing region or a tenth departed, but a hundredth of the nodes decide p99.
It now also distrusts one whose share of counted nodes is 1% under the last hour's best. A fixed 99% would never have let a page end in a fleet that always lacks 2%.
The cost is that an unrelated crash or stop keeps a live page open, for an hour at most. The case is in `alerts_test.yml`.
