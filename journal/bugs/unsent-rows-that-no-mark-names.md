# Unsent rows that no mark names

**Found by** an independent test of the fix by which a feeder's mark names the dated rows that have not left.

| What showed | Cause | Fix and test |
| --- | --- | --- |
| An agent restarted with an unsent backfill, and then lost its disk. All 240 retries were duplicates, and a final window had 86. | Rows that were recovered from the log were not noted as unsent. | The list is logged with the table of feeders, and completed from the entries. `own.TestADatedWriteOfARecoveredLogIsADuplicateOnlyIfItsRowHasLeft` |
| After a kill during a stop, and an empty disk, a backfill's hours had 240 and its minutes 153 to 209. | A node makes hours of its own minutes, and sent those first. An hour then vouched for a minute that never left. | An hour goes to no peer that may lack one of its minutes. `settle.TestAnHourReachesNoPeerBeforeItsMinutes` |
| Two feeders took turns in one dated minute. After a lost disk, 904 of 5,000 retries were refused. | Each write took one of a mark's 2,048 places. | Runs are joined for up to 64 feeders. `TestFeedersThatTakeTurnsInOneDatedMinuteAreRemembered` |

Three more ways to the first fault were found by reading, and mended with it. The marks of a process that stops before it has joined named no rows. A stop's register vouched for retired feeders, which had no mark. And a rebuilt row weighs as much as its last write's number, where a closed one weighs one more.

**What was not done.** To believe only a minute, and not its hour, would have had the retry count twice in the hour. So the sender was changed, and not the reader.

**On real agents.** The finder's scripts gave 240 of 240, by hours and by minutes: once for the first fault, and in three fleets of three for the second. In those, 59 to 220 retries were taken as new.

**Cost.** About 10 bytes and the feeder's id in the log's table for each unsent run, until its row is taken. A process's hour leaves one round trip after its last minute.

**Not covered.** Marks name only dated rows. After a long cut, the newest minute can leave a moment before earlier ones. If the disk is lost just then, retries of their undated writes are duplicates, and those minutes are owed.
