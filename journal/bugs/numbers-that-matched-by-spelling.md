# Limits and quantiles matched by their spelling

**Found by** the check that opened this round, on real agents.

`le="1000000"`, `le="1.0"` and `q="0.90"` selected nothing, since the series have `1e+06`, `1` and `0.9`. Now each matcher also takes the page's spelling of the numbers that it names.

A gauge's share above a limit had no denominator. The page gives a gauge `peerstat_observations_total` only with `le`, which a query names in the other selector. In a query a gauge now always has it, so a sum that names no metric includes gauges.

The tests are `promquery.TestNumbersMatchByValue` and `TestAGaugesShareHasADenominator`.
