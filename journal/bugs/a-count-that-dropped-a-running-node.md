# `forget --keep` gave up a node that was running

**Found by** a tester, on real agents.

**How it showed.** Of a region's three nodes one was cut off, and then one died. `--keep 2` dropped the first, and the operator forgot the second by name. Later minutes were final without the first one's awaited writes.

**Cause.** The order forgot the longest silent, which is a guess.

**Fix.** While an order spares some silent nodes, the others only age out. Windows wait for a lasting one until it delivers or is named, and for an ephemeral one until its own `--forget-after` has passed.

**Test.** `faults.TestWindowsWaitForANodeThatACountHasDropped`.

**Cost.** After such an order, lasting nodes that are gone must be forgotten by name before windows turn final.
