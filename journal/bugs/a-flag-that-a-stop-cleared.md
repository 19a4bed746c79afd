# A stop cleared the flag of a gauge whose feeder was dead

**Found by** a tester, on real agents.

A gauge had a live feeder and a dead one, so each epoch was `incomplete`. In the epoch of a SIGTERM it was not, and its maximum was 1 for 9,000.
A silent series is flagged at the close, which a stop does not wait for. The stop itself flagged only a gauge with fewer series than in the epoch before, which lacked that series too.

Now it also flags a gauge that was incomplete then. Breaking the feeders' overdue promises at the stop was considered and dropped: OTLP's is overdue for most of every epoch, by design.

**The cost.** A gauge whose feeder came back just before the stop is flagged for one epoch more.

**Test.** `TestAGaugeThatLackedASeriesStillDoesAtAStop`.
