# How does an input avoid reading the same labels again?

Decoding took 70% of a request of 1,000 writes, and each input built, checked and hashed a series' labels for every reading.
Now `lookup.Table` finds a series by the bytes that its sender wrote. It gives a `summary.Ref`, which is checked once and remembers its cell.
That place is only a hint, which each write verifies, so no fold or close has anything to reset. [The manual](../docs/contributing/performance.md#getting-readings-in-and-out) has the results.

## Each change's gain

Rates are thousands of events for each second of CPU, over 10,000 series. They are three rounds with six loads at once on one machine, so they vary by a third. Compare within a round.

| Path | After | Rounds |
| --- | --- | --- |
| HTTP, 1,000 writes | The start | 239, 359, 360 |
| | The table, Refs, and a parser that steps over known labels | 663, 756, 955 |
| | Hashes in place of keys, shared names, larger pooled bodies | 943, 805, 1,282 |
| | Admitting a key on second sight | 1,100, 635, 1,071 |
| | Adding up a busy counter before it is logged | 1,259, 795, 1,182 |
| One small write | The start | 10.0, 14.0, 13.3 |
| | The parser | 11.4, 12.7, 16.1 |
| | The rest, mainly yielding once before the log is written | 14.9, 13.6, 19.1 |
| StatsD counters; timers | The start | 521, 716, 618; 316, 249, 280 |
| | Refs, and cheaper folds | 654, 740, 841; 397, 309, 422 |
| nginx lines | The start | 115, 122, 141 |
| | The agent's parser | 123, 149, 157 |
| | Labels encoded once, and words found by `IndexByte` | 208, 154, 192 |
| | Cheaper folds | 220, 167, 220 |

These are single runs of Go benchmarks on a busy machine:

| Benchmark | After | Time | Allocations |
| --- | --- | --- | --- |
| `ADistributionThatFolds`, a write | The start | 3.8 µs | 11.3 |
| | Short series stay lists through a fold | 2.7 µs | 4.1 |
| `APageOfTenThousandSeries` | The start | 124 ms | 1,393,000 |
| | Rows and their labels made once | 42 ms | 94,000 |
| | Totals keep their order | 41 ms, and 15 MB in place of 19 | 93,000 |
| | A cheaper order of groups, and size of text | 26 ms | 89,000 |

The recorder's own hash table gained less than the noise: a count took 170 to 222 ns before, and 126 to 311 after. `With` is the sure gain.
Weighing observations by hash in place of a sort took them from 426 to 641 ns to 382 to 571.

## Choices

- **A parser of our own.** `jsontext` must read every byte of the labels, and cannot be told to skip. Escapes and the wording of errors stay with it, and `FuzzReadings` holds the two to one verdict.
- **No cache of the page.** It would meet the target in a loop of reads, and do nothing for a scrape that comes once an epoch.
- **Second sight.** The first table took every key. A flood of new series then held 7 to 10 MB that was never read, and `TestWindowsOverNewSeriesExhaustNothing` peaked at 129 to 158 MB. With a Bloom filter in front it peaks at 112 to 122.
- **A flooded node keeps its smaller room.** With room for 50,000 counters, a write of eight metrics with 12,500 series each kept four exact. Its summary had 2.3 MB and missed a 1 s epoch. Once any counter folds, the others now have 5,000.

## What is left

We expected parsing to be the whole cost. Once it was gone, the profile showed waits for memory: the table's slot, the Ref, its labels and its cell.
A log line inside the agent goes 29% to reading, 6% to encoding, 14% to decoding, 24% to folding and 8% to the collector. No one change there gives the fivefold that its target needs.
StatsD timers are slower than in 25870f5, which had no log and folded to 200 series with no bounds on their tails. We did not time those apart.

An idle agent's live heap is 0.6 MB. The rest of its private 5.2 MB is room for garbage, stacks and the runtime's tables, and 21 MB more is its program file.
`GOGC=25` saved 0.25 MB after six minutes for 9% more CPU, over three agents each, so it was not taken.
