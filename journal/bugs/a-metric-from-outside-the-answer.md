# A metric from outside the answer

**Found by** the simulator's random schedules, once they read windows: `fuzz --mode mixed --series 200 --seed 5120157`.

**How it showed.** A window gave 0 readings of a metric, and its epochs one by one gave 55.

**The cause.** In one epoch the headline counted five nodes and a stripe six, and only the sixth had reported that metric. A read of all metrics showed whatever
the stripe held. A read by name, and this window, went by the headline, which said that no node had reported it.

**The fix.** The headline decides. Every read, and every roll-up, leaves out of a stripe the metrics that none of the answer's own nodes may have reported.
Making the window show them was weighed, but a read by name would then have to fetch a stripe for every name that the headline lacks.

**Test.** `TestAWindowIsTheSumOfEpochsWhoseLanesDiffer`.

**Cost.** None where the lanes count the same nodes.
