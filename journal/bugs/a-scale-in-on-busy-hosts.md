# A scale-in on busy hosts

**Found by** the review of 78fb152.

**How it showed.** On busy hosts, 45% of a fleet stopped just after a close. The answer lacked the writes of nodes that had not stopped, in 5 simulated fleets of 6.

**Causes.** Slow peers were taken for gone, so each hand-over went to ever more of them. The engine [knew nothing of goodbyes](a-stop-is-not-a-crash.md), and on such hosts a parent's silence takes 3 s to show.
With both mended, 16 of 60 fleets still lost writes. A stopping node acknowledged probes, so their senders chose it as the parent of a stripe that began after it had gone. And a goodbye had time for one try.

**Fix.** Where replies queue, a silent peer widens a hand-over by one, and not at all once a peer has the summary. The goodbye also goes to every peer that was heard during the stop, and has time for four more exchanges.

A stripe could also split in two, since a region's head had lost all its contacts in the stripe's best region, and nobody searches under strain. It now asks the node that gave it the headline for others.
That was 4 fleets of 150 before, and none after. Last, a stopping root left the engine after 1.8 s, just before its total was out. Where replies queue it now serves for longer, which took the failures from 8 of 150 to 3.

**What failed.** Saying goodbye to every contact left 10 of 60, against 5 without: the datagrams cost more than they saved.

**What was left.** In 3 fleets of 150 the answer or its stripe still lacked some nodes, until [their causes were traced](a-scale-in-and-its-lost-goodbyes.md).
A stripe also still split in 1 fleet of 320. A head asked for others only if it had passed a candidate over, and a contact that says goodbye is no candidate. It now asks then too, and again while nodes are stopping. None of 260 split.

**Tests.** `TestAScaleInOnBusyHostsKeepsTheClosedEpoch` and `TestAScaleInOnBusyHostsDoesNotSplitAStripe`. `TestEveryScaleInOnBusyHostsKeepsTheClosedEpoch` is expected to fail.

**Cost.** On busy hosts a stop takes longer by four times the queueing delay, up to 1.5 s, for its goodbyes, and as much again if others still need it. A stripe's head that has lost its parents sends one more probe.
