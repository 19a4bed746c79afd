# A first rise from zero

**Found by** an independent test of OTLP.

**How it showed.** A counter of bytes reported 0 six times, and then 5,000,000. It got a plain 200. That epoch was `incomplete`, and answers and windows had 0.

**Cause.** Two histories have the same points:

1. An idle service sends 5 MB.
2. An exporter shows 0 until it reaches its backend, and then that one's old total.

So a series that has never left zero is [held to the limits of a first value](../first-values.md). The fault was that the reply confirmed the point.

**Fix.** The reply's partial success rejects every total that the source says was just zero, and that is too large to believe. A scrape has no reply, and stays a flagged lower bound.

**Cost.** An SDK logs one error when a process starts with such a value.

**Undone.** The same doubt about a process's first delta is settled the other way: 9,000,000,000 counts, flagged. Rejecting it was built twice, and lost true data each time.

- From 100,000 a second, it took each doubling of a healthy counter of bytes for a restart, since some SDKs start a series at its first measurement.
- From 10 million a second, it still lost a first upload of 50 MB. Its rule for deltas of unknown start lost 15 of 20 runs of a JavaScript job, as a tester showed.

An old total and a true burst have the same bytes, and bursts are far more common.

**Not built.** A second report could show a like rate, and the first be counted late. That would count a point that had been rejected, or hold a confirmed one in doubt.

**Tests.** `otlp.TestAFirstRiseFromZeroCountsOrIsRejected`, `TestALargeFirstDeltaCounts`, `TestBurstsOfBytesInDeltasCount` and `TestLargeDeltasCountIfTheyAreNotAProcesssFirst`.
