# Adopters in one region

**Found by** a tester, on real agents, in two runs of random faults. The bug is open in part.

**How it showed.** A node got SIGTERM early in an epoch and exited with status 0. The final answer lacked its confirmed writes, and said so in `counted`.

**Cause.** Its summary was with three peers, and all three were out of reach at the close. In one run they were its nearest, and the rest of its region was cut off until 5.95 s after the close.
In the other, six of nine nodes were paused for 20 s.

**What failed.** In a region of up to 64 nodes, one of the three was put in another region. That lost nothing, but the stop then reached the majority through a cut that hid the node's restart. With two of 30 nodes restarted just before their region was cut off, the rest said `converged` 26 of 28 in 3 runs of 3, where `partial` 26 of 30 is right.
A short answer that passes for whole is the worse fault, so the change was undone.

**Fix.** The three stay at home, and a fourth peer abroad keeps a *reserve*. Three rules keep that from doing harm.

| Rule | Why |
| --- | --- |
| The reserve does not report the stop, or a leave. | The ledger learns no more through a cut than it did before. |
| It is added only after the last call. | Adopters that are back in time bring the stop. A reserve that came first would keep that out, and the node would stay expected. |
| It is added only to a majority's total that lacks over three nodes and a tenth of the region. | Its holder, and each node above that, is then told the region's whole roll. In a deploy of a large fleet thousands of nodes would each get tens of kilobytes. |

On real agents at 10% loss, the region's cut lost the node in 5 fleets of 5 before, and in none of 5 after, with its labelled metrics too. The case that undid the first fix gave `partial` 26 of 30 for nine epochs, in 3 fleets of 3.

**What is left.** A node that has exited cannot know which peers will fail, and whichever four it picks may. Only a copy on every node, or to stay until the close, would do. The first does not scale, and the second takes up to an epoch, which may be an hour.
A reserve is not handed on when its holder stops, and 78fb152 acknowledges one and drops it.

**Tests.** `TestAStoppedNodeIsCountedThoughItsRegionIsCutOff` and `TestStoppedNodesSeriesAreCountedThoughTheirRegionIsCutOff` show the fix. `TestNodesThatRestartBeforeTheirRegionIsCutOffStayExpected` and `TestAStopIsTakenOffThoughItsRegionIsLate` hold it to the first two rules.
`TestAStoppedNodeIsCountedThoughAllItsAdoptersAreCutOff`, in a fleet of one region, is expected to fail.

**Cost.** A stop with readings sends a fourth copy of them, and takes up to a round trip abroad longer. In four simulated deploys on busy hosts the median stop went from 1.08 to 1.19 s, and 65 of 600 took over 3 s, against 56. That was 104 while a stop also waited for the holder to acknowledge its goodbye. A node keeps up to 8 MiB of reserves. The hand-over has a new note, 7.
