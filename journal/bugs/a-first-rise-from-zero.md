# A first rise from zero

**Found by** an independent test of OTLP.

**How it showed.** A counter of bytes reported 0 six times, and then 5,000,000. It got a plain 200. That epoch was `incomplete`, and answers and windows had 0.

**Cause.** Two histories have the same points:

1. An idle service sends 5 MB.
2. An exporter shows 0 until it reaches its backend, and then that one's old total.

So a series that has never left zero is [held to the limits of a first value](../first-values.md). The fault was that the reply confirmed the point.

**Fix.** The reply's partial success rejects every total that the source says was just zero, and that is too large to believe. A scrape has no reply, and stays a flagged lower bound.

The same doubt about a new process's first delta was settled the other way: 9,000,000,000 counted, flagged. That is now rejected too, but only if the agent was listening when the process began. Otherwise each of its crashes would cost every busy service a report.

The first version rejected every delta that had been flagged, from 100,000 a second. But some SDKs start a series at its first measurement, so each doubling of a healthy counter of bytes passed for a restart, and a job's only report was lost. Now it takes a sender's first report and 10 million a second. Smaller ones count, flagged.

**Cost.** An SDK logs one error when a process starts with such a value. A new process whose sum of deltas really grows by over 10 million a second loses its first interval, as one with cumulative sums already did.

**Not built.** A second report could show a like rate, and the first be counted late. That would count a point that had been rejected, or hold a confirmed one in doubt.

**Tests.** `otlp.TestAFirstRiseFromZeroCountsOrIsRejected`, `TestAnOldTotalInAFirstDeltaIsRejected`, `TestBurstsOfBytesInDeltasCount` and `TestLargeDeltasCountIfTheyAreNotAProcesssFirst`.
