# What would make observations and log lines cheaper?

**None of this is in the product.** It was built and timed, but speed waits until no [known issue](../docs/known-issues.md) loses data.

In a profile of StatsD timers over 10,000 series, folding took 29%. A distribution folds after each 4,000 new series, and by Zipf's law the folded ones are soon back.

Rates are thousands of events for each second of CPU, with the traffic of [the manual](../docs/contributing/performance.md#getting-readings-in-and-out), on a slower, shared Xeon. Each row adds to the one above.
There was one alternating run, and two for StatsD. All totals were exact, and all bounds held.

| After | StatsD timers | nginx lines | HTTP with observations |
| --- | --- | --- | --- |
| `25870f5` | 368, 366 | 132 | 181 |
| `a9e0ddc9` | 280, 274 | 160 | 260 |
| Series that recur wait for their fold, up to 16,000 of them or a million readings | 321, 307 | 184 | 378 |
| A radix sort over the bits in which the values differ | 330, 320 | 188 | 403 |
| No allocation for each write of observations | 348, 350 | 199 | 357 |
| A line's words found eight bytes at a time, and none of its text copied | 346, 324 | 219 | 463 |

The last step touches only log lines, so its other two columns show the noise: up to 30% for HTTP.

The first step gains most. With one fold at the close, 920 series were exact, where 640 had been. It raised the peak under HTTP from 58 to 72 MB. It cannot help much past 16,000 series, which we did not time.

All four together still leave timers slower than in `25870f5`, and lines at a fifth of their target. We expected more of the parser. What remains is spread over finding a series, logging its write and reaching its cell.
A follower also sends each series as JSON about twenty times a second, so most of those writes have one line.
