# A crash that passed for a stop

**Found by** a tester, on real agents. It is open, and 78fb152 has it too.

**How it showed.** A node of nine was restarted cleanly, and killed before its first whole epoch had closed. Six epochs after the stop the answers were `converged`, 8 of 8, with `departed` 1.

**Cause.** Only a counted process reports a start. One that sits out is in the total as idle, which cancels no stop.

**Not tried.** A region's account could take a stopped node that is seen idle for a silent one. But a stop in a process's first epoch is in no total either, so that node would then [stay expected](places-that-nobody-was-owed.md).

**Test.** `TestACrashBeforeARestartIsCountedLowersNothing` is expected to fail.
