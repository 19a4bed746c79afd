# What whole restarts and cuts showed

**Found by** the simulator's random schedules, once `fuzz --mode restarts` drew these faults. Until then the checker demanded nothing of an epoch that no process had lived through, or of a stop during a cut.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A root that restarted after a close ended on a total of its own saved readings, though its peers had the whole one. | Peers show a total to any node that seeks it but its maker. | They show it to a maker that asks after they got it. | `TestARootThatRestartsGetsTheTotalThatItMade` |
| Of three nodes one had stopped, and another stopped inside a cut of 4 s. It gave up after 1.8 s, and its writes were lost. | With one peer stopped and one silent, it took the fleet to be stopping. | It waits unless more have stopped than are silent. | `TestAStopWaitsWhileAsManyPeersAreSilentAsHaveStopped` |

They also showed [a stop that took a cut for the fleet's end](a-stop-that-took-a-cut-for-the-end.md).

**Cost.** One more stop may wait for up to 22.5 s.
