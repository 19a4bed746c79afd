# Breakdowns that had no room

**How it shows.** On a healthy `lab/cdn` fleet, `latency_ms` over 10 minutes by region was `partial`, with one epoch missing. The read came 2 s after a close, so the first guess was that the newest breakdown had not reached its replicas.

**The cause.** It was the oldest epoch. A window takes its ends, and minutes that have not settled, from single epochs. A node keeps 3 MB of labelled metrics' breakdowns, and drops the oldest. On that fleet the newest ten epochs could all be read by region, and four of nine between 2 and 5 minutes old could not. The failed window began with the last epoch of a minute. A traced run lacked its oldest epoch, and one of 90 s before. Settled minutes have their own breakdowns.

**Why it is open.** With 300 MB of room the test passes. Ten minutes of this load would take several times the 3 MB on every node, and a longer window more, which was not weighed against the agent's memory.

**Test.** `past.TestAWindowByRegionHasTheFirstEpochsOfALargeMetric`, expected to fail.
