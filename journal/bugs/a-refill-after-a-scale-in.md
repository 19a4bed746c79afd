# A refill after a scale-in

**Found by** a tester, on real agents: a window on a restarted node lacked epochs after a scale-in. The simulator's random stops showed it in 2 of 80 fleets.

**The cause.** A total of half of the fleet is taken only once nine in ten of the contacts have replied, and they are most of the expected nodes. A new process still has the stopped nodes as contacts, and those are expected for five more epochs.

**The fix.** It is also enough if nine in ten of the nodes that the newest total saw have replied. Nodes that are known to have stopped need not be outnumbered.

**Tests.** `TestNoRecordIsLostToCleanExits`, whose eighth fleet failed so.

**Cost.** None is known.
