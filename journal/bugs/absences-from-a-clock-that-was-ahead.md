# Absences from a clock that was ahead

**Found by** an independent test of the core. It is mended for the time that the clocks jumped over, and **open** for the time in which they ran ahead.

**How it showed.** All clocks were an hour ahead for 40 s, and were put right. A node was then cut off for a minute. That minute was `final` at 900, and grew to 1,000 after the heal.

**Cause.** After the jump each node says that it sat out the epochs between. Those rows stayed, and covered its id when those epochs really came.

**Fix.** A node saves the keys of its last 16 absences. When it closes an epoch inside one, it replaces the rest of those rows with heavier ones that say nothing.

**Rejected.** To claim the epochs under a new number for the disk leaves the vacant ids covered, and the claims would outlast a stop or a `forget`. To have every node delete rows from the future would destroy history if it is the step back that is wrong.

**Cost.** One empty row for each that is withdrawn, and about 30 bytes of the log for each absence.

**What is left.** The minutes in which the nodes ran ahead have confirmed writes, so their rows stay, and cover their ids. By reading, so do the sums of a region that is cut off with all its keepers.

**Tests.** `TestACutOffNodeIsOwedAfterAllClocksHaveBeenAhead`, with and without restarts. `TestACutOffNodeIsOwedInAMinuteThatItHasRunInBefore` is expected to fail.
