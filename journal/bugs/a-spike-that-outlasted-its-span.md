# A spike that outlasted its span

**Found by** CI, in `TestStarvedDayNamesTheShortEpochsAndExcusesThem`.

**How it showed.** Twelve simulated nodes on one core had no answer for three epochs, and sent almost nothing, long after a spike that ends at 59 s. It happened on 5 of 30 seeds, and on 2 of 30 at 78fb152.

**Cause.** The simulator charged an event in full at the cost of its start. With a spike of 1,000 times, one that began at 58 s and sent eight datagrams held the core until 83 s. The checker still demanded whole epochs from 59 s on.

**Fix.** What is left of an event when the spike ends goes at the usual pace. No seed of the 30 then fails, on either release.
Epoch 4 can then be whole, since a fleet with no total makes them until just before the deadline. So the test keeps its command, and runs it again with 5 s epochs for one that must be short.

**Test.** `TestWorkThatOutlastsTheSpikeEndsAtTheUsualPace` in `lab/scenario`.

**Cost.** The old fault magnified every datagram that was sent in the spike. That is how this test caught the first form of [the asking after a pause](a-woken-process-asks-first.md). The first command now shows that bug on 2 of 30 seeds at 9d7a73b, and on none just before its fix. The second check found that the run with 5 s epochs shows it there on all 30.
