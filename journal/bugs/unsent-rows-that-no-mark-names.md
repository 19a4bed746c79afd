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

## Undated writes: open

Marks name only dated rows. After a cut the newest minute leaves first, and its mark has the numbers of the earlier ones. If the disk is lost before those leave, retries of their writes are duplicates, and the minutes are owed.

A real agent took 86 named writes beside 900 new series in every epoch, and its two peers were paused for three minutes. It was killed just after they resumed, and came back on an empty disk. All 86 were then sent again, in one fleet for each row.

| Killed after | Duplicates | The window then |
| --- | --- | --- |
| 0.1 s | 1 | 86 |
| 0.3 or 0.7 s | 86 | **5**, owed |
| 1.2, 2 or 3.5 s | 86 | 86 |

With small rows, five fleets of five were exact.

**What failed.** Undated writes were noted as dated ones are, and the next process read the named rows by the minute. That passes the test. But each row of a cut then lists all before it, for each feeder.

| The rows of an hour's cut | Today | With the names |
| --- | --- | --- |
| 1 feeder | 4.7 KB | 161 KB |
| 10 | 18 KB | 1.6 MB |
| 100 | 156 KB | 12 MB, and the marks of 54 rows of 65 pass for full |

That would burden every cut, and crowd out marks that are needed far more often. Minutes also expire after six hours, and an hour does not say which of them it has.

**What was weighed.**

- One run for all the unsent rows is small. But if any of them is lost, the retries of the others count twice, or all are refused.
- Holding marks back until the earlier rows have left would have retries count twice after a crash in the next epoch.
- Sending the oldest minute first would put the epoch that a live answer has just counted behind the whole backlog.

A mark could give that one run, and the next process take out of it what each minute's own mark vouches for. That would be small and exact. It changes the marks and the log's table, and was not built.

`own.TestAnUndatedWriteIsADuplicateOnlyIfItsRowHasLeft` is expected to fail.
