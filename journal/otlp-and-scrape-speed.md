# Where does the CPU go in OTLP and in scrapes?

Most went into decoding by reflection and into parsing the same labels again. Both inputs now read their bytes directly, and know a series by its raw bytes.

These are single runs on a shared, busy machine, with the log on and 10,000 series. Every total was exact. Read them as ratios.

| After | Deltas, thousand points a CPU second | Running totals | A page of 200,000 lines, ms |
| --- | --- | --- | --- |
| The start | 129 | 79 | 200, and 174 beside the last row |
| A direct decoder, series known by their bytes, growth recorded by reference | 295 | 179 | |
| A flat set of repeats, running totals with no copy | 656 | 241 | 113 |
| Lists sized once | 673 | 300 | 88 |
| The aim | 1,200 | 900 | 55 |

The changes within a row were not timed apart. vmagent took 282 ms for that page beside the third row.

What is left in OTLP is mostly waits for memory: a point is looked up by its bytes, then in its sender's series or the set of repeats. Then come the collector and the log's encoding.
One entry for all three might close the gap. Requests are still decoded one at a time, which bounds memory.
Of a scrape's 85 ms in a profile, reading takes 20, recording 18 and the collector 17. Most of the rest is the close of the epoch.
