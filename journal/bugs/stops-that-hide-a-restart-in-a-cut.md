# Stops that hide a restart in a cut

**Found by** the check that opened this round. Both faults are **open**, and no fix has been built.

**How they show.**

- A site stops cleanly, and boots before its uplink. The others' minutes are `final` without its writes. `TestASiteThatBootsBeforeItsUplinkKeepsWindowsOpen` is expected to fail.
- Four of nine nodes restart into a cut, and four new ones start. The answer is `converged`, 9 of 9, with no `departed`, while 13 run. So is `TestNewcomersDoNotHideNodesThatRestartIntoACut`.

**Cause.** A clean stop is taken for a promise not to write, and any newcomer replaces any stopped node. The majority gets the same datagrams as when a site is retired, or when a deploy gives nodes new names.

**What we have considered.**

- To keep a stopped region as a neighbour in the roster lasts only for the hour of its tombstones. A site that is off overnight would not be covered.
- A node that is the last of its region to stop could claim its own next epoch, as a process claims those of a namesake. Its return or `forget` would pay that. But nodes that stop together cannot tell which is last.
  And every site that is retired by SIGTERM would keep all windows open until it is forgotten.

Either way, retiring a site must then take `leave` or `forget`.
