# A probe after the goodbyes

**Found by** `faults.TestAFleetThatStopsWithinAMomentWaitsForNobody`, once other changes had redrawn its losses. Of 48 nodes that stopped within a second, one took 4.8 s.

**Cause.** A node that had said its goodbyes still ran its engine until it exited, and that probed strangers for a parent. A stranger that was stopping too, with readings that nobody had taken, heard a node that had joined and never said that it was going. It waited 3 s for that one.

**Fix.** The engine falls silent when the goodbyes begin, as it already did in a stop that lingers.

**Not chosen:** a shorter wait for such a peer, which would give up a lone survivor that only stalls.
