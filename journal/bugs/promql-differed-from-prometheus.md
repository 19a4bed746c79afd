# PromQL differed from Prometheus

**Found by** testers, on calm fleets.

| How it showed | The cause | The fix |
| --- | --- | --- |
| Early in an epoch, a range in a subquery or with `@ end()` gave 3,000 for 6,000, also on the safe routes. | Only a plain range was moved back while its last epoch had no figures. | The innermost `@`, or else the outermost subquery, is moved. |
| `increase` over a range that ended in the future was empty, with no warning. | No epoch stood for that time, so the step had no sample. | It gives the growth so far, with a warning. The safe routes refuse any query that reaches the future. |
| `sum by (region) (sum without (status) (...))` had no regions, so a rule on a dead region never paged. | Names were collected only up to the nearest aggregation. | They are collected as far out as series keep them, and from the other side of an operator. |
| Seconds were added to milliseconds with no warning. | The units were kept apart, but nothing looked at what the query did next. | An aggregation over several units has a warning. |

**Tests.** `promquery.TestRandomQueriesGiveWhatPrometheusDoes`, `TestRandomSafeQueriesAreWholeOrRefused` and `TestAnAggregationOverSeveralUnitsHasAWarning`.

**Cost.** A graph of a rate that runs into the future now falls away as Prometheus's does, with a warning.
