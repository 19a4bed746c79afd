# The ceilings of a row

The door, the encoder, the decoder, the store and the log's replay each had limits of their own. Testers found three lawful requests that fell between them: [many names](bugs/a-backfill-of-many-names.md), [long labels](bugs/a-row-that-was-too-large.md) and a fast backfill.

## The rule

`Period.Append` is the one place that holds a row to its ceilings. What it returns decodes, in be262857 too, and fits a message. It gives up detail in this order: counts of reporters by the epoch, nodes' rankings, series, and only then metrics.
The door refuses what could cost a metric: more names in an hour's dated writes than one metric shard holds.

## Options

| Problem | Option | Outcome |
| --- | --- | --- |
| Names times epochs | Check 2^23 at the door | Not built. With 1 s epochs that is 2,330 names, under the stated 5,000, and other nodes' names add to it. |
| | Raise the decoder's limit | Not built. 98,000 names in 360 epochs take 1.1 GB. |
| | Runs in memory | Chosen. The agent that passed 805 MB peaks at 111. Alone it would write rows that be262857 takes for empty, so large periods are also made coarse. |
| Size | Fold a single page as sums are | Not enough. It keeps totals, but folds a request whose summary takes 3 MB. |
| | One dictionary for all metric shards | Chosen, with folding behind it. The format had it already, for up to 256 KB of labels. |
| | Split a page into several rows | Not built. Their sum has the same size one level up. |
| Names at the door | A set for each dated hour | Not built. There are 144 such hours, and a day adds up 24. |
| | One set for each hour of arrival | Chosen. Sums of dated writes are booked by that hour too. |

Names of many nodes, or of many hours, can still pass the 640,000 that a sum holds. That is 32 times the fleet's stated ceiling, and the window lists what it dropped.

## Time

`BenchmarkABusyHour` took 60.9 and 54.4 s before, and 65.2 and 54.5 s after, in turns on shared cores. It allocates 1% more.

## The test

`faults.TestWhateverIsConfirmedAtTheCeilingsIsKept` draws requests of six shapes, and takes each through a receipt, a crash or a stop, settlement, the hour's sum and a read. `-ceilings` and `-seed` draw more. Seeds 1 and 3 pass. With seed 2, 35 MB of undated labels at epochs of a minute trip the simulator's guard of 100 MB sent in an epoch, since rows are sent whole at each level.
