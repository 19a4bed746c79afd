# Unsent rows that no mark names

**Found by** an independent test of the fix by which a feeder's mark names the dated rows that have not left. Two of its three finds are **open**, and no fix has been built for them.

| What showed | Cause | State |
| --- | --- | --- |
| An agent restarted with an unsent backfill, and then lost its disk. All 240 retries were duplicates, and a final window had 86. | Rows that are recovered from the log are not noted as unsent. | Open. `own.TestADatedWriteOfARecoveredLogIsADuplicateOnlyIfItsRowHasLeft` is expected to fail. The list would have to be logged. |
| After a kill during a stop, and an empty disk, a backfill's hours had 240 and its minutes 153 to 209. | Likely: an hour's row vouches for a minute of the same boot. | Open, with no test. |
| Two feeders took turns in one dated minute. After a lost disk, 904 of 5,000 retries were refused. | Each write took one of a mark's 2,048 places. | Mended for up to 64 feeders: `TestFeedersThatTakeTurnsInOneDatedMinuteAreRemembered`. |
