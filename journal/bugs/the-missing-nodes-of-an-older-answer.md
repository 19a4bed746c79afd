# `/v1/missing` gave the list of an older answer

**Found by** a tester, on real agents.

**How it showed.** A client read a new answer and asked who was missing. The list named a node that the answer counted, lacked one that had crashed, and was not `truncated`.

**Cause.** A query takes about 3 s when a node is silent, and only one runs at a time. A second caller shared the one under way, whichever answer that was for.

**Fix.** A caller shares a query only if it is for the same total. Others wait for the next, which is for the newest total that any of them had.

**Test.** `TestMissingGivesNoCallerTheListOfAnOlderAnswer`.

**Cost.** Such a caller waits for two queries.
