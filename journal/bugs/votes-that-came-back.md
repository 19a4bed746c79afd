# Ended votes counted again

**Found by** a tester, on real `--ephemeral` agents. Two of five nodes were cut off until the rest had ended their votes. Both sides then called minutes final, each without the other's awaited writes.

**Cause.** A dormant vote counted unless some node in the total knew of a later quorum. Nodes that moved over on empty disks knew of none, and no longer counted as absent. A node that crashed dated its vote at the crash.
New random schedules showed a third way: a node that changed sides just after a close carried two totals across, and those admitted the other side.

**Fix.** A dormant vote [needs witnesses](../dormant-votes.md), and the second of two totals must have closed after the first came.

**Tests.** `faults.TestACrashRevivesNoVoteThatHasEnded`, `faults.TestNodesThatMoveOnEmptyDisksReviveNoVoteThatHasEnded` and `faults.TestSchedulesThatOnceMadeTwoQuorums`.

**Cost.** Two more numbers end the saved state, and earlier releases ignore them.
