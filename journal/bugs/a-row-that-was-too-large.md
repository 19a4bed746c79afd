# A row that was too large

A tester sent one request of 3.8 MB: 4,000 series with 700 bytes of labels, for 20 counters. It was confirmed and logged. Dated, its minute was final with 1 order of 101. Undated, it was lost at a crash.

## The cause

The node's summary spelt each label once, and took 3 MB. Its row spelt them once for each of 16 metric shards, and passed 32 MiB. Only sums were fitted to size, and this row was one page. The store then dropped it.
The property test then showed that the fitting of sums could loop for ever. It asked the whole to shrink by the excess of its 16 parts, which was more than the whole had.

## The fix

- A period's metric shards always share a dictionary, which be262857 reads too. That request keeps all its series.
- `Period.Append` fits whatever it is given, so no path can make a row that is too large.
- When room runs out, small labelled metrics now fold before any metric is dropped.
- A row of an earlier log that is too large is encoded again before it is stored.

See [the ceilings of a row](../the-ceilings-of-a-row.md).

## Tests

`faults.TestWhateverIsConfirmedAtTheCeilingsIsKept`, `summary.TestLabelsThatManyMetricsShareAreKeptExactlyInOneEpochsPeriod` and `own.TestALoggedRowThatIsTooLargeToStoreIsEncodedAgain`.

Real agents had all 101 orders with no fault, a crash and a stop. They also delivered the rows that be262857 had left in their logs.

## Cost

To decode one metric of a large row now reads all the row's labels.
Above its cluster a row is cut by metric shard, and each part spells its own labels. Those parts can now take up to 128 MiB together, where they used to fold at 31 MB, and so take longer to settle.
