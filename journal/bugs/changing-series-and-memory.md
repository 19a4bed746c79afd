# Series that kept changing exhausted memory

A tester gave each of three nodes 1,500 new values of one label in each epoch, for 40 counters. The agents took 800 MB after ten minutes, and 2.5 GB at the turn of the hour.

**Cause.** The ceilings on series held for each of 16 metric shards, and none counted bytes. A roll-up loaded all its rows first, and kept up to nine partial sums decoded.

The same mistake was in more places:

- A node's open epoch took a million counter series, with labels of any length.
- Each distribution kept up to 64 KB of an epoch's readings until the close.
- An hour of changing names held 640,000 of each kind at once, at each step up the tree.
- A replay of the log kept every epoch's readings until its end, so a restart took more than the run had.
- Closed epochs queued for their row with no limit.
- A root held 150,000 series of its parts, however long their labels.
- A window's live ends held 8 MiB of each metric shard's live rows, and decoded twelve epochs at once.

**Fix.** All series share [one ceiling of 64 MiB](../one-ceiling-on-memory.md), and fold past it. Large rows stay in the store until their turn. Past 48 MiB of readings, busy distributions are pruned before the close. Rows of over 100,000 names are added up one metric shard at a time.
A replay adds up its epochs once they take 16 MiB. While 96 MiB of closed epochs wait, writes get `"counted": false`. A root adds up its parts at 32 MiB of labels. Pages of live rows have 2 MiB, and one epoch of them is decoded at a time.

**Tests.** `summary.TestANodesReadingsFoldToTheCeilingOnMemory`, `summary.TestAPeriodFoldsItsChangingMetricsToTheCeilingOnMemory`, `summary.TestManyBusyDistributionsArePrunedBeforeTheClose`, `summary.TestARootAddsUpSharesWithLongLabelsAsTheyCome`, `settle.TestLiveRowsThatCannotFitAMessageAreNotAllLoaded`, `settle.TestASumHoldsFewOfItsLargeRowsAtOnce`, `body.TestBodiesThatTakeMuchMemoryAreAddedUpSooner`, `body.TestRowsOfVeryManyNamesAreAddedUpByMetricShard`, `own.TestAReplayAddsUpHeavyEpochsAsItGoes` and `own.TestWritesAreTurnedAwayWhileHeavyEpochsWaitForTheirRow`.

**Cost.** Several large metrics that together pass 64 MiB now fold, where a million counter series stayed exact. A large row is read from the disk twice. No format has changed.
