# A forgotten node's last answer kept its minute owed

**Found by** an independent test of final windows.

**How it showed.** A region of two was killed at a close, and forgotten. The minute of the crash had every write, but still owed 1 or 2, in 4 runs of 5. No second `forget` helped.
In the simulator it showed for a kill within 0.1 s of the close, and not for one after 0.3 s. A `forget` by name did the same.

**Cause.** The live answer had counted the nodes, and their rows had not left. `forget` covered their ids, but a minute also owes whatever its answers counted beyond its rows. That is how it waits for a node whose neighbours do not know it yet.

**Fix.** A `forget` also says how many nodes it was of, and the answers' count is excused by so many. That holds only if the answers have all that the other rows have. With a dated write in the minute neither view is whole, so it stays owed.

**Cost.** A `forget` by name makes about four more small rows. In those minutes, or for a region in all that it writes off, a node that its neighbours did not know is awaited no longer, though the answers have its writes.

**Tests.** `TestAMinuteWhoseAnswersCountedAForgottenNodeTurnsFinal`. `TestAMinuteWithADatedWriteAndAForgottenNodesAnswerIsNotFinalAndShort` fails if the count is always excused.
