# A latecomer and a slow root

**Found by** the simulator's random schedules: `mixed` 9100897.

**How it showed.** The root's region turned 600 ms slower just after the close. A node that was back from a pause at 4.8 s was left out of a final answer of 172.

**Cause.** The root's total counted 138 of 177. From 4.5 s many nodes revised it at once, each for the regions whose rolls it knew, and the heaviest revision won.
The latecomer's part reached its parents within milliseconds, and went on up. But the nodes on its way no longer knew who was in the winning total, so they could not prove that it was missing. They held at most 160 nodes, too few to count afresh.

**Not fixed.** It showed in 1 of 24 draws of that schedule. A cure would send whole rolls to more nodes while links are slow, which is the traffic that overload cannot bear, so we have not tried it.

**Test.** `TestALatecomerIsCountedThoughOthersRevisedASlowRootsTotal` is expected to fail.
