# A scraped metric's gap was flagged only at its ends

**Found by** a tester, on a real agent. For 100 s one of two exporters replied without its counter, as exporters do that cannot reach their backend. A minute inside the gap had 5,999 of 12,000, final and safe.

**Cause.** Only the series of the previous page were missed. When the total returned, its growth was left out and only the open epoch was flagged.

**Fix.** A page that has lost all of a metric, while it was growing or as a gauge, flags it for five minutes. A series that was growing, and returns higher, flags each minute that lacked it.
Single series are not missed for longer, since those of containers end all the time. So live answers can still be short of one that is hidden, and windows are until it returns.

**Tests.** `scrape.TestAMetricThatLeavesAPageIsMissedForFiveMinutes`, and `scrape.TestASeriesThatGrewWhileItsPageLackedItFlagsThoseMinutes`.

**Cost.** A metric that leaves a page for good is flagged for five minutes, and no longer for one epoch.
