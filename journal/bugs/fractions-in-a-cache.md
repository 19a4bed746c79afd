# Sampled StatsD series drifted

**Found by** the check that opened this round, on real agents. With 30,000 sampled series, sums ran from 24 to 36 for 30, with no flag.

**Cause.** What rounding owed to a series was kept in the cache of spellings, which evicts, and has an entry for each order of tags.

**Fix.** The fractions have a table of their own, by series. When it has 200,000 it starts afresh, and the metrics that are rounded in that epoch are `incomplete`. A metric that is idle in that epoch loses under 1 of each series, with no flag.

**Test.** `TestManySampledSeriesStayWithinOneOrAreFlagged`.

**Cost.** A line whose rate gives a fraction takes a look-up and a store in a map, whose entries have 16 bytes.
