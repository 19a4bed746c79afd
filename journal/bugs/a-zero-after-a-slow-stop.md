# A zero after a slow stop

**Found by** a tester, with real agents and a real Prometheus.

**How it showed.** A new counter entered the totals just before a stop that took 5 s. Prometheus saw 0, 1000, and after the restart 0 again, so `increase()` gave 2,020 for 1,000.

**The cause.** What each scraper had been shown was saved when the stop began, and pages went on being served until the exit. The next process did not know that the value had been shown.

**The fix.** Once that is saved, a page shows as zero exactly what it last did.

**Test.** `TestASlowStopShowsNoValueThatTheNextProcessHoldsAtZero`.

**Cost.** Such a series shows its value only after the restart.
