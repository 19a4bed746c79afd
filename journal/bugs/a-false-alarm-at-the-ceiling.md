# A false alarm at the ceiling

**Found by** a tester, on real agents. The fix for [a long history](a-history-too-long-for-a-stop.md) caused it.

**How it showed.** In fleets at `--max-history`, 3 of 39 ephemeral stops exited with 6.

**The cause.** The stop reported its oldest rows, which the taker had already evicted.

**The fix.** It leaves those out if the taker has about as much room, unless they are its own untaken writes.

**Test.** `TestAStopReportsEvictedRowsOnlyIfTheirTakerHasLessRoom`.
