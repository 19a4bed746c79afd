# Stops outlived a deploy in the saved state

**Found by** a tester, on real agents. Three of five nodes restarted cleanly, and the other two saved their state meanwhile. Within the minute those two crashed, and started behind a cut. They said `converged 2/2`, and called a minute final without the others' 60 awaited writes. be262857 has it too.

**Cause.** An agent saved early only when the fleet's size changed, and a stopped node's return does not change it. The restored roster had the three as stopped, so two were a quorum.

**Fix.** The agent also saves when an epoch's last total has more nodes that run and may vote.

**Test.** `agent.TestStateIsSavedAsSoonAsNodesAreBack`.

**Cost.** At most one more save in an epoch in which nodes are back. A large fleet lets one node in a thousand wait for the regular save.

**What is left.** A crash before that save, an epoch or two after the return, still restores the stops. So does a save that fails. Neither has a test. To close it, a node must doubt saved stops after a crash.
