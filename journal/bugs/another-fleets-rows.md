# A data directory that could not be listed gave another fleet's rows

**Found by** reading the code, after the same fault of [a folder of rows](rows-forgotten-for-want-of-descriptors.md).

**How it showed.** Three real agents took 300 writes and stopped. They then started with another key, while `--data-dir` had the mode 0300. The new fleet's window had the old fleet's 300.
With the mode 0000, put right 50 s later, it had them too. Back on the first key, that fleet then had no history at all, since its folders had been stamped as the other's.

**Cause.** A failure to list the directory passed for an empty one, and a stamp that could not be read for the fleet's own. So the agent took `rows-1` and `log`.

**Fix.** Such a choice is now a guess. Until the same search succeeds and finds the same folder, nothing in that is read, written or stamped, and it counts as a disk that fails. If the search finds another folder, the problem names it and asks for a restart.

**What was not done.** To refuse the start is simpler. But a bad disk would then take its node out of every answer, and so would a volume with the wrong owner, with which agents run today.

| Three real agents, modes 0300 and 0000 | Before | After |
| --- | --- | --- |
| Another key: the first fleet's writes in its window | 300 | None |
| Then the first key again | 300, and none with 0000 | 300 |
| The same key, 40 s after the mode is put right | 300, and writes are logged | The same |

**Cost.** With the mode 0300, rows are no longer saved or read until that is put right. If all nodes have it, windows cannot be read meanwhile.
An agent that has guessed wrong is without that folder until its restart. When all three were, and restarted together, they lost 10 writes whose receipts had said `"logged": false`. A stamp that stays unreadable must be mended or deleted.

**Tests.** `agent.TestADataDirectoryThatCouldNotBeReadGivesNoOtherFleetsFolders` fails without the fix. `TestADataDirectoryThatCouldNotBeReadIsUsedOnceItCan` shows the recovery.

**Not covered.** A directory that cannot be opened is not locked, so nothing keeps a second agent out of it.
