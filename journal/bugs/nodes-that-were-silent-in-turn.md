# Nodes that were silent in turn

**Found by** a tester, on real agents.

**How it showed.** Three nodes of twelve had been down for 20 minutes. Two others crashed, and the three were then repaired or forgotten. The two aged out 95 s after their crash: `converged`, 10 of 10.

**The cause.** Ageing took the fewest nodes that a region had lacked in any epoch of the period, whoever they were. `forget` did not lower that number.

**The fix.** The region's own nodes know when each silent node was last counted, and spare those that were counted in the period. They date their fall as every other node does,
so their higher count wins the merge, also on 78fb152, and they spread it. A write-off that comes from `forget` or from a peer lowers the number.

Taking every fall of the number for a return needs no names. But each late node would then spare a dead one, and a large fleet would never age any out.

**Test.** `TestNodesThatAreSilentInTurnDoNotAgeOut`.

**Cost.** One rumour in such a period. A `forget` in a period's last six epochs puts off the region's ageing by one period. Nodes [whose names are lost](names-that-outlast-processes.md) are not spared.
