# A crash that passed for a stop

**Found by** a tester, on real agents. 78fb152 has it too. It is mended for a process that a total has shown.

**How it showed.** A node of nine was restarted cleanly, and killed before its first whole epoch had closed. Six epochs after the stop the answers were `converged`, 8 of 8, with `departed` 1.

**Cause.** Only a counted process reports a start. One that sits out is in the total as idle, which cancelled no stop.

**Fix.** A region's account notes whose processes sit out, also beside a predecessor that is counted. If the next total has no process of such a node, and its stop was waited for, it becomes a silent node. Both totals must be a majority's.
The rules for silent nodes do the rest: the stop is cancelled, and a later start of that node cancels no other. A restart that goes well never meets the new rule. No format changed.

**Rejected, by reasoning.** An idle process could report its start. But a start cancels only the stops of earlier epochs, so it would miss a restart within one epoch, and a second report once the process is counted would cancel another node's stop.
Idle nodes could count towards the floor below which no stop takes a region. But a row has no idle node beside its counted predecessor, and a silent node would hide the difference.

**Cost.** A process that sits one epoch out, and stops cleanly in the next without being counted in it, is taken for silent and [stays expected](places-that-nobody-was-owed.md).

**Still open.** A process that crashes before the close of its first epoch is in no total. Only the peers that it greeted know of it, and no fix by their word was tried. Who sat out is not saved or passed on, so an account must follow both totals itself. So the stops also stand if the whole region is cut off in the epoch after its restarts, as a tester saw on real agents.

**On real agents** the node kept its place in 4 of 5 runs. In the other, on cores shared with 170 more agents, no total showed it as `restarting`, and `expected` fell; why it was late was not traced.
In a fleet mixed with 78fb152 it kept its place when the rest of its region was upgraded, and lost it as before when that was not (one run each).

**Tests.** `TestACrashBeforeARestartIsCountedLowersNothing` and `TestANodeThatSatAnEpochOutHasUndoneItsStop` fail without the fix. `TestACrashInTheEpochOfARestartLowersNothing` and `TestARegionThatIsCutOffAfterARestartKeepsItsPlaces` are expected to fail.
