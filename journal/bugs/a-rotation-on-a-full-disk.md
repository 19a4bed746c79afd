# A key rotation on a full disk orphaned the history

**Found by** an independent test of the operator's tools.

**How it showed.** Keys were rotated while all disks were full for 12 s. At a later restart every agent said `rows_foreign`, and had no history. That happened in 3 fleets of 3.

**Cause.** The folder of rows names the keys of its fleet. A reload wrote them once, and never tried again.

**Fix.** That folder is stamped with the log's, which is tried until it succeeds. That alone would leave a restart on a disk that is still full, so a stamp that finds no room is written over the old one.

**Test.** `agent.TestTheSavedHistoryFollowsAKeyThatCameWhileTheDiskFailed` shows the retry. A real agent that was rotated and killed on a full tmpfs kept its log and rows, and had lost both before. Its saved contacts were still foreign.
