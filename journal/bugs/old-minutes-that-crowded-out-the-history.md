# Old minutes that crowded out the history

**Found by** a tester, on real agents. The fix for [old writes at a stop](old-writes-at-a-stop.md) caused it.

**How it showed.** An import of old writes past `--max-history` erased the newest history too.

**The cause.** When an hour was taken, the log was told of its minutes, but the index was not. Eviction spared them as untaken, and dropped all else.

**The fix.** The index marks them too. That costs nothing.

**Test.** `TestAnOldMinuteIsTakenWithItsHour`.
