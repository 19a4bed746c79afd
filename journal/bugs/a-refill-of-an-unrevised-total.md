# A refill of an unrevised total

**Found by** two testers, on real agents.

**How it showed.** A region was cut off between an epoch's first total and its revision. A node that restarted there, long after the heal, had 40 of 43 in its history for good, while most of the fleet had 43.

In another run one node of nine was cut off between an epoch's headline and its stripe. After a rolling restart, healthy nodes had its labelled figures, of one node, in place of the fleet's.

**The cause.** A refill took any majority's total as soon as three peers had said what they have, and its neighbours are the first to reply. The reasoning was that no other side can have more nodes. A side that missed a revision has a majority's total too. And an inventory said only whether the stripes had totals, not how many nodes those count.

**The fix.** An inventory also says how many nodes the stripes lack. Only a total of the whole fleet, with whole stripes, is taken that early. Any other waits for all the sources, which now include a node in each of up to six other regions.
If the best that they have of the next epoch is a minority's total, they were cut off in time to miss a revision. The epoch is then in doubt like a minority's, and the history says that it lacks it until the node reaches most of the fleet.

**What failed on the way.** At first the entries of 78fb152, which do not say what they lack, ranked last. In an upgrade one canary's short stripe then replaced the whole one on all nine nodes.

**Tests.** `TestARefillJudgesAnUntoldEntryByItself`. `TestARefillDoesNotTakeTheTotalThatACutLeftUnrevised`, with a restart inside the cut and one after it. `TestARollingRestartDoesNotSpreadACutNodesStripe`.

**Cost.** An inventory has a byte more for each epoch, which 78fb152 ignores. What it offers is fetched to be judged, and again from each source if its stripes are short. Up to six more small asks in a refill. A total that lacks any node comes a trip across the world later, or up to 3 s later if a source is dead.
