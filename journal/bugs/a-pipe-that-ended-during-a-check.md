# A pipe that ended during a check

**Found by** `TestAFollowerFailsIfItsAgentEndedWithLinesInHand`, which failed 2 of 12 runs while we looked for a slow read. `record --stdin` exited 0, though its agent had crashed with confirmed lines and no disk.

**Cause.** At the end of its input the command asks the agent once more. It handled an agent that was gone, and one that said what it had. A new process that is still checking its log says neither.

**Fix.** The command asks until that process can tell. If it is interrupted first, it reports the lines as possibly missed, unless its next run resumes from a file.
To fail at once would have been a false alarm for an agent that is back on its disk.

`TestAPipeThatEndsWhileTheAgentChecksItsLogAwaitsTheVerdict` scripts both cases. The first test then passed 35 of 35 runs.
