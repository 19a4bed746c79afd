# A wide histogram in the log

**Found by** an independent test of OTLP.

**How it showed.** One request had a counter of 1,000 and a histogram of 600 buckets, and got 200. If it came late, or the agent then crashed, windows had none of it.

**Cause.** As with [memos](a-memo-that-could-not-be-read.md), the write was logged with all its buckets, and read by a decoder that refuses more than 512. Late writes are added up from their entries, so they needed no crash. Recovery skipped an entry that it could not read, without a word.

**Fix.** Entries are read at any length, so those that e10c37fd logged now count too. Recovery reports one that it cannot read as damage. We missed this second decoder when we mended the first.

**Test.** `summary.TestLoggedBatchesGiveTheSameSummary` now has 1,024 buckets.

**Cost.** None.
