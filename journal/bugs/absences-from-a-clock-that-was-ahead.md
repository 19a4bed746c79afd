# Absences from a clock that was ahead

**Found by** an independent test of the core. It is **open** for the one minute that the clocks come back to.

**How it showed.** All clocks were an hour ahead for 40 s, and were put right. A node was then cut off for a minute. That minute was `final` at 900, and grew to 1,000 after the heal.

**Cause.** After the jump each node says that it sat out the epochs between. Those rows stayed, and covered its id when those epochs really came.

**Fix.** A node saves the keys of its last 16 absences. When it closes an epoch inside one, it replaces the rest of those rows with heavier ones that say nothing.

**Rejected.** To claim the epochs under a new number for the disk leaves the vacant ids covered, and the claims would outlast a stop or a `forget`. To have every node delete rows from the future would destroy history if it is the step back that is wrong.

**Cost.** One empty row for each that is withdrawn, and about 30 bytes of the log for each absence.

**Test.** `TestACutOffNodeIsOwedAfterAllClocksHaveBeenAhead`, with and without restarts.

## The minutes in which they ran ahead

Those have confirmed writes, so their rows stay. They covered every id, and a final minute lacked 6 writes of a node, or 18 of a region.

**Fix.** A node that holds a row or a sum of the next minute takes its covers out, and adds 1 to its weight. Every holder makes the same row, so that needs no message, and no help from a node that is away. A page covers its node again in an epoch that it lives twice.
That is done only while a majority agrees with the clock, and only for the next minute, since the step back may be the wrong one. A node that sleeps through such epochs, or jumps on again, covers them afterwards.

**Rejected.** If each node claimed its own future epochs, the claims of one that had gone meanwhile would never be paid.

**Tests.** `TestACutOffNodeIsOwedInAMinuteThatItHasRunInBefore`, and `TestMinutesAreFinalAgainAfterAllClocksHaveBeenBehind`.

**Cost.** One search of each shelf at each beat. After a wrong step back, the minutes that are lived twice are open until all their nodes have delivered again.

**What is left.** The minute that the clocks come back to has begun, so its rows cannot be told from new ones. `TestACutOffNodeIsOwedInTheMinuteThatTheClocksComeBackTo` is expected to fail.
