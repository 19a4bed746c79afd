# A follower exited with 0 after its agent had crashed with its lines

**Found by** a check of the manual's promises against real agents.

An agent confirmed lines and was killed before their epoch closed. The answer counted one node fewer, but `peerstat record` ended with 0. It saw only that the agent was away for a while, as in a clean restart.

The next process cannot be asked: it may have no saved state, or never start. A 503 during the stop is no proof either, since a quick stop falls between two writes, and a stop can fail.
So the follower keeps `GET /v1/exit` open, which the agent answers as its last act, and its receipts name the process. Lines are safe once that process has outlived their answer's deadline, or has said that it handed everything over.
If it is replaced, or is unreachable at the follower's end, with neither, the follower warns and exits with 1. A request that a proxy cuts is begun again, and raises no doubt.

A tester then found the same after a pause or a cut of 9 s, which the process outlives. So a receipt also names the last epoch in which no total of half the fleet is known to count the node.
That includes epochs in which most of the fleet was down, which the node cannot tell from a cut.
A node that could receive but not send took its own total for proof, so it must also have had an acknowledgement since the close (`TestANodeKnowsOfEachEpochThatLeavesItOut`).

**The cost.** One more route, two more fields in the receipts of writes with a promise, and an idle connection for each follower. An agent with no peer saves its readings at a stop, and they count if it is back in time with that state.
The follower cannot see whether it was, and exits with 1. With an agent of 78fb152 it behaves as before.

**Tests.** `TestAFollowerFailsIfItsAgentEndedWithLinesInHand` and `TestAFollowerFailsIfItsAgentSleptThroughItsLinesEpoch`.
