# PromQL without stored series

A graph needed a Prometheus, which a partition can put out of reach, and each breakdown needed a scrape job. Agents keep no series, though. They keep mergeable figures by the epoch, minute and hour, and those change as the past heals.

## Which engine

Prometheus's `promql` package evaluates, and `promquery` is only its storage and its routes. Version 0.313.7 links Kubernetes' client through its logger: the program grew by over 6 MB, and its packages allocated 0.89 MB at start in place of 0.41. Version 0.316 needs Go 1.26.7. So it is 0.310.

| Release build, three idle agents after 100 s | Program | Resident | Private |
| --- | --- | --- | --- |
| Before | 21.7 MB | 18.7 to 19.0 MiB | 4.6 to 4.8 MiB |
| With PromQL | 24.0 MB | 19.5 to 19.8 MiB | 4.7 to 4.8 MiB |

## What a quantile's labels mean

With a series for each set of labels, `max(peerstat_fleet_quantile)` would be the slowest series' p99, where the shipped rules mean the fleet's. No PromQL function can merge quantiles. These were weighed, and only the last was built:

| Option | Verdict |
| --- | --- |
| Native histograms, with `histogram_quantile` | Buckets lose the sketch's bound on rank. |
| A `by="route"` matcher, like the page's parameter | `max by (route)` would quietly give one series. |
| Split by the aggregation's labels, and let matchers only filter | `count(q{route=~".+"} > 500)` would count one merged series. |
| Split by every label that the query names, and merge the rest | Chosen. `__merge__` is for a matcher that should only filter. |

The engine's hints name only an aggregation directly around a selector, so the storage reads the parsed query.

## Counters

A counter is the running sum of the rows that one query read, so it cannot fall. The price is that its own value means nothing.

A sample in every epoch would be 8.6 million for a day of 1,000 series. It would also bias sparse series downwards, since the engine does not extrapolate a counter below 0, and each begins at 0.
So `rate` and `increase` get two samples for each range, in its first and its last millisecond. Other functions get one for each epoch, so that an hour weighs 360 times an epoch.

## A day's graph

`BenchmarkADaysGraph`, with eight agents on two cores of a busy machine. Each cell is the range of three alternating runs.

| 1,000 series | A step of 5 min | Of 1 min |
| --- | --- | --- |
| One batch of minutes after another | 1.03 to 1.18 s | 1.38 to 1.76 s |
| Three runs at once, and keepers add up the minutes that no sample divides | 0.51 to 0.60 s | 1.14 to 1.36 s |

At a step of a minute nothing can be added up, so that column is the gain of the runs alone. Plain totals also skip making an answer of each row. That was timed only on an overloaded machine, so its own gain is not known.

The first guess was that the storage would cost the most. In a profile it took 5% of the fleet's CPU, and the keepers 37%, since they decoded and encoded each row twice. A single minute [now takes one pass](further-speed.md).
Reading the whole day by the hour would be quicker still, but would smear a spike of two hours ago that the minutes have.
