# A start time hid a scraped gap, and a first use passed for one

**Found by** a tester, on a real agent, in [the fix for gaps with a restart](a-scraped-gap-with-a-restart.md).

- A backend's total of 5 million returned after 70 s, with `_created` at its exporter's start. The minute inside had 0 of 6,000, final and safe.
- After a healthy deploy, a series that had been 1 was first used, and showed 2. The quiet minutes between were flagged, if it had no `_created` or one within a second of the scrape.

**Cause.** The exemption was the rule for counting a new series, less its check of the value's size. That rule distrusts a `_created` at the scrape, since some libraries date a series anew each time.

**Fix.** A series that returns higher is new only if it is small enough for a first use (10,000, or 1,000 a second), and the page says so. A `_created` since the last page does, unless the series was dated at its last scrape too. So does another series of its metric that began anew with the process, since those totals are then the process's own.

**Tests.** `scrape.TestARestartHidesNoGap`, `scrape.TestAFirstUseIsNoGapIfItsMetricBeganAnew` and `scrape.TestASeriesThatIsDatedAtEachScrapeHidesNoGap`.

## What stays open

With neither sign, a first use has the pages of a backend's total that an exporter hid, byte for byte. It is flagged: `scrape.TestAFirstUseIsNoGapThoughNothingShowsIt`. To let small values pass was weighed, and would make a rare event's count silently short.
A backend's total that is as small as a first use, and that its exporter dates as new, is believed.
