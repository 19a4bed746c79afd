# A backfilled window's rate was too high

**Found by** the check that opened this round (U2), in a browser.

After 50,400 had been backfilled over a day into a fleet that was minutes old, the day's rate read 198 a second for 0.58. The dashboard, `PER SECOND` and `per_second` each divided by the epochs in which nodes ran, and dated writes lay in the others.

| Option | Outcome |
| --- | --- |
| Always divide by the whole window. | Rejected. A fleet that is ten minutes old would show a day's rate of 4 for 600. |
| Add the missing epochs that have readings. | Rejected. One write a minute fills one epoch of six, so the rate would be six times too high. |
| Add all missing epochs from the first that has readings. | Built. It is one count that adds up across minutes, hours and days. |

A window now has `filled_epochs`, and `api.Answer.Seconds` is the divisor for all Go code.

**Still open.** The count is of any metric, so a backfill of one spreads the others' totals over that time too. A tester of the fix saw 22 a second for 97, in a fleet that was younger than its window. A count for each metric needs a place that a window's encoding does not have.

The cost is a few bytes at the end of a window's head, where e10c37fd ignores them. Rows that e10c37fd wrote do not say which epochs have dated writes, so their rates stay as they were.

The tests are `faults.TestAWindowSpeaksForTheTimeThatWasBackfilled`, `api.TestARateIsOverTheTimeThatTheFiguresSpeakFor` and `dashboard.TestABackfilledDaysRateIsOverTheDay`.
