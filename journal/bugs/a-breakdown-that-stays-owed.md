# A breakdown that stays owed

**How it shows.** A node vanishes just after a close, so the live answer counts its last write and no row has it. Once the node is written off the minute is final, with that write. The same minute by region lacks it, and stays `owed` with nobody to wait for.

**What was tried.** [This patch](a-breakdown-that-stays-owed.patch) calls the breakdown final and `partial` once the regions have every row that the fleet has, and a node is written off. Its test passes in fleets of 7 and 69.

**Why it was dropped.** The window then has two final totals, such as 787 and 784, depending on whether it is read by region. Nine of 120 schedules of `settling-ageing` broke the rule that a final answer never changes, and none does without the patch. A wait does less harm.

**What would mend it.** The breakdown would give the difference a row of its own, for no known region, so that it adds up to the final total. That changes the API, and was not built.

**Test.** `faults.TestABreakdownTurnsFinalOnceANodeThatVanishedAfterACloseIsWrittenOff`, expected to fail.
