# A restart hid a scraped gap

**Found by** a tester, on a real agent. An exporter lacked a counter for 70 s, and restarted as the gap began or ended. The minute inside had 6,001 of 12,000, final and safe.

**Cause.** A gap was noted only if the series' growth was sure, and after a new start time it never is.

**Fix.** Any series that returns higher than it left flags the minutes between, unless [its page shows that it is new](a-start-time-that-hid-a-scraped-gap.md).

**Test.** `scrape.TestARestartHidesNoGap`.

**Cost.** A new process that makes a series at its first use, already higher than the old process left it and with no `_created`, flags those minutes too. One that returns lower flags none, since that is what every deploy looks like.

## What stays open

Live answers lack a hidden series with no flag, after the first, and so do its minutes until it returns: `scrape.TestASeriesThatAPageHidesIsMissedAfterItsFirstEpoch`.
Until then its pages are those of a container that has ended, byte for byte. These ways were weighed, and not built:

| Way | Why not |
| --- | --- |
| Miss every growing series for five minutes | A node on which some container ends that often would always be flagged. |
| Miss a metric that vanishes at a restart | A deploy that ends some errors would flag their counter, just as a release gate reads it. |
| Miss series once a page has hidden any | The first gap is as silent, and one hiccup brings the first way's cost for good. |
