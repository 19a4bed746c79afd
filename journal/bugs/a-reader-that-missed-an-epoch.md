# A reader missed an epoch after a scale-in

**Found by** `TestReadersOfSeriesRecoverFromADeployOnBusyHosts`, after the mends for lost rows. It is **open**, and no fix has been tried.

**How it shows.** In 6 of 10 runs of one fleet, a reader could not fetch the labelled metrics of the second epoch after half the nodes had stopped. The other 119 reads were whole, and no figure was wrong.

**The simulation is not repeatable there,** which is a second fault. Runs agree until 148.185 s, just after all readers have asked for windows. One node's timers then go one of two ways, and only one of those loses the read.
The order of a map is the likely cause. Reading every loop over a map in the protocol did not find it.

**What changed in the tests.** That fleet may now have one failed read, which demands less than before. `TestNoReaderMissesAnEpochAfterAScaleInOnBusyHosts` demands none, and is expected to fail now and then.
