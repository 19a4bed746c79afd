# Names at the top of a large region

**Found by** reading the code, and then shown in the simulator.

**How it showed.** Forty nodes of 1,030 had crashed when the region's tree was drawn again. Twenty newcomers then left `expected` at 1,030.

**The cause.** In a region of over 1,024 nodes only the top of the tree knows the whole roll, and so only it keeps the names of silent nodes. Each draw, every 64 epochs, makes others the top, and those began with no names.

**The fix.** If any node is silent, the two best nodes of the old draw send their accounts towards the new point, an epoch apart. Each node on the way passes them to a contact that is nearer.
A node of such a region that lacks names asks the contacts nearest to the top, and no longer a random one.

**What was weighed.** Sending the silent names without the roll is smaller, but misses the nodes that vanish in the epoch of the draw.
Taking every start beside unnamed silent nodes for a newcomer needs no message. But a large region that boots slowly after a power cut would be expected nearly twice, for up to 40 minutes.

**Test.** `TestPlacesInALargeRegionOutlastItsTop`.

**Cost.** Up to 8 bytes for each node of the region, a few times in 64 epochs, and only while nodes are silent. A strained node sends none.

**What remains.** An account of over 16,384 names is not sent, and one of over 2,048 is neither saved nor left abroad. So it is lost if all the nodes at the top end together.
