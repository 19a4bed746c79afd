# A quick key rotation and a crash orphaned the write log

**Found by** a tester, on a real agent. After a `saved` write, the three steps of a rotation and a crash, all within one epoch, a final window had 0 of 1,000 and no problem was reported.

**Cause.** The log's folder got the new keys only with the next sync, and a reload asked for none. The next start took the log for another fleet's.

**Fix.** A reload asks for a sync at once.

**Test.** `TestAReloadDoesNotLeaveTheLogsKeysToTheNextWrite`.
