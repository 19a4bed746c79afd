# A memo that could not be read

**Found by** an independent test of OTLP.

**How it showed.** One service sent a histogram of 600 buckets. After a clean restart, another service's counter read 4,600 and 5,001 for 4,200, and the first one's 3,500 and 3,600.

**Cause.** Running totals were saved with all their buckets, and read by the decoder for peers' histograms, which refuses more than 512. Recovery skipped each such memo and went on, so growth that it had marked as recorded was recorded again.

**Fix.** Saved histograms are read at any length. A memo that still cannot be read voids the totals and the waiting growth before it.

**Test.** `otlp.TestAMemoHoldsAHistogramOfAnyWidth`.

**Cost.** None. The bytes are the same.
