# Regions that did not add up

**Found by** a tester, on real agents: one of 1,560 reads failed with "the regions' figures that peers hold do not add up", with no fault. Names were churning across the headline's limits.
The simulator showed it in 29 of 100 such fleets. The read was refused, so no figure was wrong.

**The cause.** A headline that leaves out over 128 names of a kind says only that any name above some hash may be missing. A sum drops a metric that one of its parts may lack.
A region's pieces and epochs were added by that rule, though the fleet's headline had proved the metric whole in all of them.

That left 4 of 300 fleets. There the shares were other sums of the same nodes than those in the total, made with other established names, and had really left the metric to its stripe.

**The fix.** A headline's shares are added with no cuts, for the metrics that the headline holds (`Summary.Vouched`). If they still do not add up, the read is made again with the shares of the stripes that count the same nodes. None of 600 fleets fails.

**What failed on the way.** To have a root name exactly the parts that it added, and a deputy check its own, left 2 of 500. Two roots can make different totals of the same nodes, and a record is named only by its nodes.

**Tests.** `TestRegionsAddUpWhileNamesChurn`.

**Cost.** Such a read fetches twice.
