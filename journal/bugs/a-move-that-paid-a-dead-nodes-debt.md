# A move that paid a dead node's debt

**Found by** an independent test of the operator's tools, on six real agents. e10c37fd does it too.

**How it showed.** One node was cut off, confirmed writes, and was killed. The other five restarted on their folders with new names of regions.
Its minutes went from owed to `final`, with 286,271 of 343,507, and grew when it came back. After one node's move with no fault, the fleet's first minute stopped being final.

**Cause.** The log had no row under the new id, which passed for a process that had closed no epoch. So the node said that it had sat out every epoch since its folder first joined.
It covered the vacant ids around it for all of those, by a roster that had never known the dead node.

**Fix.** A log whose rows are all of another id gives no attendance. Its node begins as a newcomer, as after a change of name.

**Tests.** `TestAChangeOfRegionPaysNoDebtOfADeadNode` and `TestAllMinutesAreFinalAfterAChangeOfRegion` in `lab/faults`.
Our first two versions of the first passed without the fix. One gave the new region to the node and not to its log, and one kept the saved state, which a real agent ignores.

**Cost.** If a whole fleet stops, and starts with new regions, nobody can speak for the epochs in between. That minute is now owed for eight days, with no write lacking.
`TestTheMinuteInWhichAWholeFleetChangesItsRegionsTurnsFinal` is expected to fail. A fleet that moves in batches owes nothing.
