# Adopters in one region

**Found by** a tester, on real agents, in two runs of random faults. The bug is open.

**How it showed.** A node got SIGTERM early in an epoch and exited with status 0. The final answer lacked its confirmed writes, and said so in `counted`.

**Cause.** Its summary was with three peers, and all three were out of reach at the close. In one run they were its nearest, and the rest of its region was cut off until 5.95 s after the close.
In the other, six of nine nodes were paused for 20 s. A fleet that was aimed at the first lost the writes 5 times of 5.

**Tried.** In a region of up to 64 nodes, one of the three was in another region. That fleet then lost nothing in 5 trials, and the whole suite passed. But the stop then reached the majority through a cut that hid the node's restart. With two of 30 nodes restarted just before their region was cut off, the rest said `converged` 26 of 28 in 3 runs of 3, where `partial` 26 of 30 is right.
A short answer that passes for whole is the worse fault, so the change was undone.

**What that would leave.** An adopter abroad is told the whole roll of the summary's region, and so is each node above it. In a deploy of a large fleet thousands of nodes would each get tens of kilobytes, so larger regions would keep all three at home.
A copy abroad that is added only when a total lacks the region would avoid that, and has not been tried.

No choice of peers mends the second run. A node that has exited cannot know which peers will fail, and whichever three it picks may. Only a copy on every node, or to stay until the close, would do. The first does not scale, and the second takes up to an epoch, which may be an hour.

**Test.** `TestAStoppedNodeIsCountedThoughAllItsAdoptersAreCutOff` is expected to fail.
