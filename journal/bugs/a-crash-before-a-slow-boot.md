# A crash before a slow boot

**Found by** a tester, on a real agent with the JavaScript SDK.

**How it showed.** A sender of deltas crashed soon after a report, and its replacement first measured half a second after its start. An epoch read 813 for 1,000 with no flag.

**The cause.** That SDK starts a series at its first measurement, so the agent spreads a delta from the sender's last report. A hole of under a quarter interval was noticed only if the delta had the usual length, which a slow boot prevents.

**The fix.** The whole report is judged. It follows a hole if none of its points began by the last report, and either it is over 4% late, or a series that had been following on exactly no longer does.

**What failed.**

- Spreading each series from its own start made epochs up to 67% too high where traffic moved between series. They now all begin with the report's earliest point.
- Judging lateness by the series' spans missed a crash just after a lost report, which doubles a gauge's span. Spans that the rule itself has shortened could also make every later report seem late. It now goes by the dates of the last reports.

**Tests.** `TestACrashIsMissedThoughTheNextProcessIsSlowToServe` and `TestAQuickRestartGivesNoWrongFigure`. `TestASenderOfFewEventsIsSoonTrustedAfterAStall` shows that the flag ends.

**Cost.** A healthy sender's report that is over 4% late, and has only new series, is flagged up to its first point.
