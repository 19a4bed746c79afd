# Stops outlived a deploy in the saved state

**Found by** a tester, on real agents. Three of five nodes restarted cleanly, and the other two saved their state meanwhile. Within the minute those two crashed, and started behind a cut. They said `converged 2/2`, and called a minute final without the others' 60 awaited writes. be262857 has it too.

**Cause.** An agent saved early only when the fleet's size changed, and a stopped node's return does not change it. The restored roster had the three as stopped, so two were a quorum.

**Fix.** The agent first saved at the deadline of an epoch in which more nodes ran. That could be after the next total, which admits them. Now a vote has the size of its electorate, and is saved with the first total that changes it. A restored vote [is dormant](../dormant-votes.md).

**Tests.** `faults.TestAVoteIsDueToBeSavedAsSoonAsNodesAreBack`, `agent.TestStateIsSavedAsSoonAsTheVoteChanges` and `faults.TestACrashSoonAfterADeployRestoresNoStops`.

**Cost.** At most one more save in an epoch in which the electorate changes. A large fleet lets one node in a thousand wait for the regular save.

**What is left.** A disk that takes no save for over an epoch still restores the stops, as an old snapshot does.
