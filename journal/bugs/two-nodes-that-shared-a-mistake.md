# Two nodes that shared a mistake

**Found by** a tester, on real agents.

**How it showed.** One node with the wrong `--epoch` or key named the problem. Two, as in the first batch of a deploy, found each other and named none.

**Cause.** Hearing any peer withdrew both problems.

**Fix.** They also stand while the node has been in no majority's total for three epochs.

**Tests.** `TestTwoNodesWithAnotherEpochLengthSaySo` in `lab/faults`, and `TestTwoNodesWithTheWrongKeySaySo` in `cmd/peerstat`.

**Cost.** A side that is cut off, and that a stranger calls, may name the stranger's key as a problem.
