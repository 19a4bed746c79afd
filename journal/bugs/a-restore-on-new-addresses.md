# A restore on new addresses had no final minute

**Found by** an independent test of the manual's steps for backup and restore.

**How it showed.** Five nodes were copied one at a time, lost, and restored on new addresses. After `peerstat forget --seeds` they reported `name_reused`, and every later minute was owed.

**Cause.** A later copy has rows of the processes that started after the earlier copies were made. Nobody saw those end, so each restored node awaited its own as one that may be cut off. On its old address it has that one's seat, which shows the end.

**Fix.** No node can know better, but the operator does, and `forget --seeds` already says that the copies are the fleet. That word now spreads with the floors for a minute. A node that was in doubt over its copy stops awaiting the processes from before its start.
The minutes since the backup are not written off. They stay owed unless each node's own copy, which ends in a clean stop, has passed for its last word: real fleets did both. A fleet that meets a running peer gets no such word, and still waits.

**Test.** `faults.TestAFleetThatIsRestoredElsewhereAwaitsItsOriginalsUntilAnOperatorVouches`.
