# A death and then a crash left no quorum

**Found by** a tester, on real agents, minutes after [dormant votes](../dormant-votes.md) had landed. One of three died. Another crashed 26 to 30 s later, and was back at once on its own disk. The two had no quorum until an operator forgot the first.

**Cause.** Votes end by their dates. The date on a disk was up to a minute old, so the vote that ended with the dead node's was that of a node which had been in every quorum.

**Fix.** While a voter of a small fleet is absent, each renewal is saved. Votes end up to one epoch after the absent node was last seen, and not two. So a node whose vote was needed to end another's has saved a later date.

The tester's schedules showed two more faults. Two of four could not wake, though the other two cannot have been a quorum. And a node that had left the electorate by a clean stop was a witness for it, which gave two quorums.

**Tests.** `faults.TestACrashSoonAfterADeathLeavesAQuorum`, `faults.TestHalfOfTheElectorateAreEnoughWitnesses` and `faults.TestANodeThatHadLeftTheElectorateIsNoWitness`.

**Cost.** About four more saves on each node of a small fleet for each death.

**What is left.** Among three nodes, a death and a clean restart within 30 s are the loss of two voters, and need an operator.
