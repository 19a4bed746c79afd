# A stop that took a cut for the fleet's end

**Found by** a tester, on real agents, and the simulator's random schedules (`restarts` seeds 195 and 497, and `stops` seed 9300039 with series).

**How it showed.** A node that had been cut off for 80 s confirmed a write and got SIGTERM. It exited after 1.8 s. The cut healed before the close, and the write was lost.
The same befell a node that was cut off while most of the fleet stopped, and one that heard of no survivor when 230 of 231 stopped.

**Cause.** A stop waited only if as many live contacts were silent as had stopped. After a long cut no contact is live, and in a mass stop the silent ones are few.

**Fix.** A stop now waits while any one contact is unaccounted for. A contact is accounted for if it has said goodbye or refused, if this node or a stopping peer has adopted its summary,
or if it had gone before the last majority's total. Nodes that find no taker tell each other who has gone, so a whole fleet whose nodes stop in turn does not wait for the first ones.

This wait ends 0.6 epochs after the close. A node that has just crashed looks the same as one that is cut off, and a fleet that waited for it until its readings expired could not be restarted in time to count them.

**What failed.** Contacts that were marked down before the last total were at first the only crashes ruled out. In a quiet fleet a crash goes unnoticed for minutes, so every stop of the whole fleet waited. The size of that total now rules out the stalest contacts too.

**Tests.** `TestAStopOutlastsAnyCutThatHealsInTime`. `TestAFleetThatStopsWithinAMomentWaitsForNobody`, `TestAFleetThatStopsDoesNotWaitForANodeThatCrashedEarlier` and `TestTheWaitForASilentPeerLeavesTimeForARestart` bound the cost.

**Cost.** If a node crashes within an epoch or two before the whole fleet stops, the rest wait for it, [now for half an epoch](a-crash-before-a-stop-of-the-fleet.md). So may the last nodes of a fleet that is too large for all to know one another.
A stop in a minority waits likewise if no peer takes its readings.
