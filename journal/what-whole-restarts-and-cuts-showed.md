# What whole restarts and cuts showed

**Found by** the simulator's random schedules, once `fuzz --mode restarts` drew these faults. Until then the checker demanded nothing of an epoch that no process had lived through, or of a stop during a cut.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A root that restarted after a close ended on a total of its own saved readings, though its peers had the whole one. | Peers show a total to any node that seeks it but its maker. | They show it to a maker that asks after they got it. | `TestARootThatRestartsGetsTheTotalThatItMade` |
| Of three nodes one had stopped, and another stopped inside a cut of 4 s. It gave up after 1.8 s, and its writes were lost. | With one peer stopped and one silent, it took the fleet to be stopping. | It waits unless more have stopped than are silent. | `TestAStopWaitsWhileAsManyPeersAreSilentAsHaveStopped` |

**What is left.** A node that is cut off while most of the fleet stops takes that for a stop of the whole fleet. It saves its readings and exits, so they count only if it is back in time.
Waiting would be worse: an operator who stops all, waits and starts all would then be too late for every node's saved readings. `restarts` seeds 195 and 497 show it.
So does a node that has been cut off for so long that its contacts are down, as a tester found on real agents, and one that hears of no survivor (`stops` seed 9300039, with series).
`TestAStopOutlastsAnyCutThatHealsInTime` is expected to fail.

**Cost.** One more stop may wait for up to 22.5 s.
