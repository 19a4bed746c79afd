# A start in a stop's last moment

A tester started a lone agent with no `--data-dir` 5 to 16 ms before its predecessor ended. It took a new folder, and 1,000 saved orders were gone from its window.

**Cause.** A stopping agent marks its folder, so that a successor waits. The mark ended at the last save, which is before the rows are closed and the folder is freed. It also began only after any save that was under way.

**Fix.** The mark has a goroutine of its own, from the stop's start until the folder is free.

**Test.** `agent.TestAStoppingAgentsFolderIsMarkedUntilItIsFree`.
