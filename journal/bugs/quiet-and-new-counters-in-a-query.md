# Queries lacked quiet counters and new ones

**Found by** the check that opened this round, on real agents.

A counter had no `rate` once its last write left the range, so an alert on low traffic was resolved when traffic stopped. `sum(x - x offset 1m)` gave 180 of 3,180, as it lacked a series that was new.

A selector knew only the series in the rows that it read. Now a rate also looks for series in the five minutes before its range. Those epochs are fetched last, get 2 s, and add no warning to a reader's result. Both sides of a subtraction read up to the same epoch.
Doing that for every selector was rejected, since `x unless x offset 1m` would find no new series.

The cost: each rate reads five more minutes. A burn-rate rule over 1,000 series that were all at hand took 14.8, 14.8 and 18.8 ms, against 10.6, 16.7 and 11.2 ms before, in alternate runs on a busy machine. Fetches from peers were not timed.
After those five minutes a quiet counter still has no rate, since nothing lists the series that were ever written. [An alert keeps its own](an-alert-on-a-counter-that-went-quiet.md).

The tests are `promquery.TestAQuietCounterHasARateOfZeroForFiveMinutes` and `TestATotalLessItsOffsetHasTheSeriesThatBeganInBetween`.
