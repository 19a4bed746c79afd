# How is a day in Kolkata read from hours of UTC?

**Problem.** After six hours only whole hours of UTC were kept. Days in India, Nepal, Iran, Newfoundland and parts of Australia begin inside one, so yesterday's total could not be had there.
Every zone's days begin on a quarter-hour, and bills need only counters.

**Decision.** An hour stays one row. Each series of its counters has a digest of four amounts, and the row has each quarter's accounts, and in the history its census.
A digest follows its series through every sum, fold and brief, so none of that code changed. A keeper cuts the hour only if the read asks for that, and the minutes are gone.

| Other option | Why not |
| --- | --- |
| A span of its own between minute and hour | Four times the rows to compare, send and index, and a third level of sums, bookings and eviction. Not built. |
| Four more summaries of counters in the hour's row | Each repeats the labels and folds in its own way. That is about 800 KB for the CDN's hour, by the size of its counters. Not built. |
| The quarter as a hidden label | Four times the series, so hours would fold at a quarter of the customers. Not built. |
| The whole hour's census for a part of it | A crash at 18:45 would reopen a day that ended at 18:30, and had been final. |
| 96 amounts in each day's row | It would double the cost for every fleet, for the sake of full stores. Those now evict the hours of a month's first and last day after the other old ones. |
| [Each amount as its distance from the metric's own share](quarter-hours-guessed.patch) | 119 KB for 132, in eight minutes of the CDN's load. Most amounts take one byte already. |

## What it costs

| | Before | With quarters |
| --- | --: | --: |
| The CDN's hour, with 2,000 distributions and a folded counter (`BenchmarkABusyHour`) | 1,385 KB | 1,554 KB |
| Its counter alone | 205 KB | 374 KB |
| Six simulated nodes with 64 labelled counters and nothing else: their rows of two hours | 281 KB | 489 KB |
| All their rows then, which are mostly minutes | 29.2 MB | 29.4 MB |
| Their settlement's traffic in the first hour | 9,340,242 B | The same |
| In the second | 9.41 MB | 9.44 MB |
| A backfill of such counters, for each write | 589 B | 647 B |

Days have no quarters. So a full store, which drops hours of over eight days ago first, loses history only where those eight days no longer fit: at the CDN's load that takes 12% more room, and with only counters up to 82%.

`lab/cdn -agents 1 -days 11` read Kathmandu's yesterday and Kolkata's month in under 0.1 s, and by 20,000 customers in 0.8 and 0.5 s. That is one run on three shared cores. All were exact, or within their stated bounds.

## What it needed besides

- **Accounts by the quarter.** One slice's keeper may have evicted the minutes that another still reads. With the whole hour's accounts those would not match.
  A cut takes off the other quarters, so that whatever lies in no known quarter stays in. Otherwise an old hour's slices would not even be fetched, and its counters would be missing without a word.
- **Each view is cut before the larger is chosen.** The view that has more of an hour may have less of a quarter.
- **A fold's bounds are capped** by what the cut's folded series weigh. A quarter of a folded hour has the hour's customers, and no more exact ones.
- **Amounts that do not add up to their series** mark it as indivisible. That is how a late row of an earlier release, or any path that loses a digest, gives an error and no short figure.

**Other metrics.** A distribution of 23 of a day's 24 hours could have been given, and flagged. But its count would pass for the day's. So such a window has only counters, and naming another metric is an error.
