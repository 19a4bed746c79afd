# A backfilled window's rate was too high

**Found by** the check that opened this round (U2), in a browser.

After 50,400 had been backfilled over a day into a fleet that was minutes old, the day's rate read 198 a second for 0.58. The dashboard, `PER SECOND` and `per_second` each divided by the epochs in which nodes ran, and dated writes lay in the others.

| Option | Outcome |
| --- | --- |
| Always divide by the whole window. | Rejected. A fleet that is ten minutes old would show a day's rate of 4 for 600. |
| Add the missing epochs that have readings. | Rejected. One write a minute fills one epoch of six, so the rate would be six times too high. |
| Add all missing epochs from the first that has readings. | Built. It is one count that adds up across minutes, hours and days. |

Each metric of a window has `filled_epochs`, and `api.Answer.Seconds` is the divisor for all Go code.

**The first fix had one count for all metrics.** A backfill of one then spread the others' totals over that time too, and a tester saw 22 a second for 97.
Now a row says for each metric from which epoch it has readings that no process is counted for. We had thought that the encoding had no place for that, but each slice's section on nodes may grow.

A slice's own census takes an epoch for missing if no node had a metric of that slice. So its count is cut to what the fleet's census allows.
That is exact before a fleet began. For a metric that is seldom written and has late writes, it can still take in a later outage that another metric was backfilled into.

The cost is about four bytes for each such metric in a row, where e10c37fd ignores them. Rows that e10c37fd wrote do not say which epochs have dated writes, so their rates stay as they were.

The tests are `faults.TestAWindowSpeaksForTheTimeThatWasBackfilled`, `faults.TestABackfillLeavesTheSpanOfOtherMetrics`, `api.TestARateIsOverTheTimeThatTheFiguresSpeakFor` and `dashboard.TestABackfilledDaysRateIsOverTheDay`.
