# Leaves and the default folder

**Found by** a tester, on real agents.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A node left, and the rest restarted with a longer `--epoch` within six epochs. They expected it again, and said `partial`. | The saved leave kept its epoch's number, which now lay centuries ahead. | Such leaves are taken off the count when the state is read. | `TestANodeThatLeftIsNotExpectedUnderALongerEpoch` |
| With no `--data-dir`, a new agent did not wait for one that was stopping. It took a second folder, without the saved readings, or found its port in use. | Only a named folder was waited for. | Both are. | `TestAStartWaitsForAPredecessorInTheDefaultFolder` |

**Not mended.** `peerstat leave` and then SIGTERM, in the epoch in which the agent restarted, is a plain stop. That epoch has the predecessor's summary, which says that the node stopped, and a node has one summary in an epoch.
An idle summary for the next epoch could say both that the node started and that it left. But the ledger does not raise its count for an idle node, so for one that was never expected it would come out too low.
Too high is the safer fault. `TestALeaveSurvivesAStopInTheEpochOfARestart` is expected to fail.

**Cost.** A start with the default folder may now wait for up to 31 s.
