# Every series' lone event landed in one epoch

**Found by** a tester, on real agents, with default settings and no fault.

## How it showed

Six hundred series that each grew by 1 a minute read 0, 0, 0, 0, 0, 600, for 100 each. Twenty histograms with one slow request in 200 had a p99 of over 2,500 ms in one epoch of six, where it is at most 25.
An epoch with one reading of 10 ms had a mean of 10,008. Nothing was flagged, and a whole minute's window was right.

## The cause

A slow report is divided among its epochs. Each series was rounded by itself, with the same fractions, so all rounded the same way. The sum was divided by the count, whichever buckets a part had.

## The fix

A metric has one account in each epoch for its count, and one for each boundary. What one series' part is rounded by is made up by the next. Each account starts from a hash, so that nodes do not round alike either.
Each series still gives exactly what it was sent.

A part's sum takes every reading to be equally far through its bucket, and gives what is left over to the readings beyond the last boundary. So it fits the part's buckets, and the parts add up.

The first attempt kept no account of boundaries, and gave each series an offset in its ranks, a golden ratio after the last one's. That is even in the first epoch. But the series come in much the same order
in the next, so those that still had their slow request all had like offsets, and an epoch got 38 of them for 17.

`TestManySmallSeriesGiveEveryEpochItsShare`, `TestTheRareReadingsOfManySeriesAreSpreadOverTheEpochs` and `TestEachEpochsMeanFitsItsBuckets` show the bugs.

## The cost

An epoch keeps up to 1,024 numbers for each OTLP histogram.
