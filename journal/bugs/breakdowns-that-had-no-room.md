# Breakdowns that had no room

**How it shows.** On a healthy `lab/cdn` fleet, `latency_ms` over 10 minutes by region was `partial`, with one epoch missing. The read came 2 s after a close, so the first guess was that the newest breakdown had not reached its replicas.

**The cause.** It was the oldest epoch. A window takes its ends, and minutes that have not settled, from single epochs. A node keeps 3 MB of labelled metrics' breakdowns, and drops the oldest. On that fleet the newest ten epochs could all be read by region, and four of nine between 2 and 5 minutes old could not. The failed window began with the last epoch of a minute. A traced run lacked its oldest epoch, and one of 90 s before. Settled minutes have their own breakdowns.

**The fix.** A breakdown that has to leave those 3 MB stays for twelve minutes in whatever room the node's other records leave, up to 18 MB. It is served, but not repaired or handed over, so a stop takes no longer. In the simulator's case a node needed 3.7 MB, and its labelled figures used 1.7 MB of their 10.

| Option | Outcome |
| --- | --- |
| Start a window by region on a whole minute from two minutes up. | Rejected. The test passes, but `window=5m` would be up to 50 s short, and converged. |
| One budget for all, with figures dropped first. | Rejected. Rules would read single epochs from disk, and a stop would hand over several times the bytes. |

**What is left.** Ten minutes of breakdowns and figures must fit in 21 MB. The CDN's day was not run again.

**Tests.** `past.TestAWindowByRegionHasTheFirstEpochsOfALargeMetric` and `recall.TestBreakdownsTakeOnlyTheRoomThatIsLeftAndOnlyForAWhile`. `recall.TestTenMinutesOfVeryLargeBreakdownsAreKept` is expected to fail.

**Cost.** The store's ceiling is as it was, but such a load now uses more of it.
