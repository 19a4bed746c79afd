# Adopters in one region

**Found by** a tester, on real agents, in two runs of random faults.

**How it showed.** A node got SIGTERM early in an epoch and exited with status 0. The final answer lacked its confirmed writes, and said so in `counted`.

**Cause.** Its summary was with three peers, and all three were out of reach at the close. In one run they were its nearest, and the rest of its region was cut off until 5.95 s after the close.
In the other, six of nine nodes were paused for 20 s. A fleet that was aimed at the first lost the writes 5 times of 5.

**Fix.** In a region of up to 64 nodes, one of the three is in another region.

**What is left.** An adopter abroad is told the whole roll of the summary's region, and so is each node above it. In a deploy of a large fleet thousands of nodes would each get tens of kilobytes, so larger regions keep all three at home.
A copy abroad that is added only when a total lacks the region would avoid that, and has not been tried.

No choice of peers mends the second run. A node that has exited cannot know which peers will fail, and whichever three it picks may. Only a copy on every node, or to stay until the close, would do. The first does not scale, and the second takes up to an epoch, which may be an hour.

**Tests.** `TestAStoppedNodeIsCountedThoughItsRegionIsCutOff`. `TestAStoppedNodeIsCountedThoughAllItsAdoptersAreCutOff` is expected to fail.

**Cost.** Such a stop waits for one round trip abroad, and that summary reaches the root by a second way.
