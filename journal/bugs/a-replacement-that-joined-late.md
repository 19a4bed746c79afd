# A replacement that joined late

**Found by** a tester, on real agents.

**How it showed.** A second process of one name started 1 s before a close, and needed 2 s to reach a peer. Meanwhile the first confirmed a write for the new epoch and stopped. The second then confirmed one too, which was lost, in 4 runs of 4.

**Cause.** Only the two processes settled who had an epoch, and the first had gone. The peers that held its summary said nothing.

**Fix.** A peer that holds a summary for the open epoch tells any other process of that name as soon as it hears it. A process that joins during an epoch that it counts in
asks the three peers nearest to its name, which are the ones that a stop tries first, and confirms nothing until they have replied.

**What failed.** The first form only waited to hear the nearest peer, and asked nothing. At 10% loss both processes still confirmed writes in 5 of 60 simulated fleets. With the asking, none of 120 did.
To sit out every epoch that had opened before the join would be simpler, but would leave out nodes that were running for all of it.

**Test.** `TestAReplacementThatJoinsLateConfirmsNothingForItsPredecessorsEpoch`.

**Cost.** Such a process says `counted: false` for a few more round trips, or for a fifth of an epoch if one of those peers is down. A restart costs each adopter one more small message.

**Limit.** At first nobody asked before a fleet's first total, which left the bug there, because the asking showed [a miss in the search](a-queue-that-nothing-disproved.md). All ask now, as `TestAReplacementThatJoinsLateInAFleetsFirstEpochConfirmsNothing` shows.
If the new process reaches none of the peers that hold the summary in that time, it cannot know. Once it does, the epoch is marked `incomplete` on its side.
