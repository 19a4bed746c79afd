# PromQL gave figures that no reading backs

Four faults had one root: the storage filled in a value where it had none, and the result looked like a measurement.

**A region beyond a cut had a rate of 0.** Its series was found in the five minutes before the range, and did not grow in it. Each row now says which regions it heard from, and a sample that has only rows without its region is absent.
Rules on the majority's side keep the 0. Otherwise an alert on a region's traffic would lapse just as the region dies.

**A graph's last point repeated the epoch before:** 0, 1000, 1000. For up to half an epoch a query reads one epoch less, since labelled figures are still on their way.

| Option | Verdict |
| --- | --- |
| Wait for the figures | Every refresh in the first seconds of an epoch would hang for them. |
| Give the selector no sample there | `x or vector(0)` then ends in a false dip. |
| **Drop the point from the result** | Built. An instant query keeps the epoch before, and has an info. |

**`count_over_time` gave 9 in a graph and nothing as an instant query.** It had been seen once in 3,182 comparisons. We compared 700 random nested subqueries on each of five scripted fleets.
A steady fleet and a young one had no difference, so our first guess, the alignment of steps, was wrong. A counter that went quiet had 168, a new one 297, and an outage 42.
A query knows the totals that were written anywhere in its span, and gives each a value at every step. So `count(rate(x[1m]))` drew a flat line at the number of all series that the graph ever had.

Taking those zeros away everywhere would make `avg_over_time` of a rate too high, and put holes into graphs of errors. They are true rates, so they stay.
Only a selector that is merely counted now goes by each step alone. All five fleets then had no difference.

**Names that nothing has gave an empty result or the fleet's figure.** `"service.name"` now works as written. Any other such label or series gets a warning that says what to write.

The tests are in `promquery`: `TestARegionBeyondACutHasNoRate`, `TestAGraphEndsWithTheLastEpochThatHasFigures`, `TestACountOfTotalsIsTheSameInAGraphAndAtEachInstant` and `TestANameThatNoSeriesHasGetsAWarning`.
