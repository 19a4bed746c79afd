# A scraped gap went unflagged after one still scrape

**Found by** a tester, on a real agent, after [the first fix](a-metric-that-left-a-scraped-page.md). A counter stood still for 6 s, left its page for 70 s and returned higher. The minute inside had 6,001 of 12,000, final and safe.

**Cause.** A series that had not grown at its last scrape was taken to have expired, even once it was back with growth.

**Fix.** Any series that returns higher flags the minutes that lacked it. A metric that leaves while it stands still is missed until five minutes after its last growth.

**Tests.** `scrape.TestASeriesThatGrewWhileItsPageLackedItFlagsThoseMinutes` and `scrape.TestAMetricThatStoodStillIsMissedUntilFiveMinutesAfterItGrew`.

**Cost.** An exporter that drops idle series, and brings them back higher with no `_created`, flags the minutes between, up to an hour. One that drops a whole metric sooner than five minutes after its last growth flags the rest of those.
