# A fall that was dated in the future

**Found by** a tester, on real agents.

**How it showed.** A fleet's clocks were an hour ahead while one agent was restarted. After they were set right the fleet grew from 6 to 12, and six crashed. Answers were `converged`, 6 of 6.

**The cause.** Each applied stop dates its region's count, and totals from before that date are ignored. So for an hour no count rose, and no stop or leave was noted. Peers and disks spread the date.

**The fix.** One rule, for a clock that goes back, a peer's ledger and saved state: nothing in a row may lie over two epochs ahead. Such a count stands without its date, its leaves are taken off at once, and its stops are dropped.
That replaced two special cases, for sightings and for a change of epoch length.

Dating the count afresh was weighed. An old disk with such a date would then bring the latest fall, whenever it came back.

**Test.** `TestDatesFromAClockThatWasAheadHoldNoCountDown`.

**Cost.** Nodes that stopped in the last six epochs before the correction stay expected until they age out. A disk from before an undated fall can raise the count until then too.
