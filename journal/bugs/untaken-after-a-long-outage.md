# Rows stayed untaken after a long outage

**Found by** an independent test of the history's ageing, on five real agents with shifted clocks. One of the mends since e10c37fd brought it, and we did not find which.

**How it showed.** A fleet stopped cleanly, and was back 7.5 or 12 days later. Each node had 7 to 9 `rows_untaken`, and `leave` exited with 6 beside four healthy peers. No write was lost.
After a further pause of an hour, the minutes of a deploy were not `final` for as long as they were watched. One node that had been down for 7.8 days showed it too, and an outage of three days did not.

**Cause, by the code.** Peers may refuse a row that is over seven days old, so their replies never prove it taken. Only its expiry lets it go, and that waits six hours while ageing lags behind the clock.

**It is open.** No fix was built. The tester proposed to count a row as taken once a majority's clock has it expired. But a fleet [whose clocks are all ahead](a-restart-while-the-clocks-were-ahead.md) looks the same, and there the row is needed again.

**Test.** `faults.TestNoRowStaysUntakenAfterAnOutageOfTwelveDays` is expected to fail.
