# Gauge series past a ceiling fell silent with no flag

**Found by** a review of the manual's limits.

An agent remembers 16,384 series of StatsD gauges, to miss those that fall silent. A further one could go unnoticed, and its gauge passed for whole.

A gauge that has such a series is now `incomplete`, and stays so for the six epochs in which that would have been missed. The cost is that it is flagged while no series is silent.

The test is `statsd.TestAGaugeWithSeriesThatCannotBeMissedIsFlagged`.
