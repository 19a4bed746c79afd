# A rollback after a crash lacks the crash's log

**Found by** an independent test of the fixes for lost rows. It is **open**.

**How it shows.** Agents were killed, and e10c37fd was started on their folders. The minute was final with 150,938 of 152,023 plain writes, and feeders' positions went back. That happened in 2 runs of 2. A rollback after a clean stop, and an upgrade after a kill, lost nothing.

**Cause.** The log's frames [have changed](formats-that-had-drifted.md), and e10c37fd passes over files of version 2. A release that is out cannot be taught to read them.

**What was done.** The changelog says to stop an agent cleanly before a rollback. That is no fix. Writing both versions would be one, at twice the log's writes.
