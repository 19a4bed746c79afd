# A rollback after a crash lacks the crash's log

**Found by** an independent test of the fixes for lost rows.

**How it shows.** Agents were killed, and e10c37fd was started on their folders. The minute was final with 150,938 of 152,023 plain writes, and feeders' positions went back. That happened in 2 runs of 2. A rollback after a clean stop, and an upgrade after a kill, lost nothing.

**Cause.** The log's frames [have changed](formats-that-had-drifted.md), and e10c37fd passes over files of version 2. A release that is out cannot be taught to read them.

**A try that failed.** Entries went in the old frames, and checkpoints in a file of their own. A checkpoint then hid that a file of entries was cut short, so a stale memo passed for current.

**Fix.** The log has e10c37fd's frames again, whose places are their numbers. A close uses up a number, and its checkpoint takes that place. It begins with ten bytes that no entry can, so e10c37fd passes over it.
Three agents were killed under load and rolled back. Their final window had 19,468 of 19,468 writes, against 14,450 of 19,628 before.

**Cost.** A node that is written to all the time syncs one more file at each close. Entries after damage of several frames get too low a number, as in e10c37fd. That release still passes over a write with a kind of metric that it lacks.

**Test.** `TestLoggedWritesOutlastACrashAndARollbackToe10c37fd`.
