# A row that was rebuilt across a gap

**Found by** the check that opened this round.

**How it showed.** A disk was full for two epochs, had a little room again, and its agent crashed. The minute was `final` with 5,000 of 7,000 writes. A backup that was unpacked over a folder did the like.

**Cause.** A rebuilt row weighed as much as the number of its last entry. So it replaced the keepers' copy, which had the writes that the full disk had not logged.

**Fix.** Recovery notices a gap in the numbers. If the row can have been sent since that gap began, it is held back, and rebuilt from the keepers' copy and the entries after that. The key stays the same, so nothing can count twice.
If keepers have no such copy, the row goes as it is, but only while the node is part of a majority.

**What we did not do.** To stop the weight at the gap would lose the `saved` writes after it. To give those a row of their own would double them, if the row had been sent once more and the disk had failed again.
To begin a new row after each fault would not help with damage or with an old log.

**What failed.** The first version always waited 20 s for a copy, and three tests of the log rightly found writes missing. The second waited while any node was away.
An independent test of the fix showed that one dead node then held logged writes back for 20 minutes, and that a start's sat-out epoch passed for a gap. The second test below now has a dead node, and `own.TestAnEpochThatWasSatOutIsNoGap` is new.

**Tests.** `own.TestARowWithAGapTakesNothingFromKeepersAndLosesNoLoggedWrite` and `TestARowWithAGapIsDeliveredThoughKeepersHaveNoCopy`. Both cases of a full disk hold on real agents.

**Cost.** Such a row comes once its keepers answer, or 20 s after its node has joined a majority. A copy that is out of that majority's reach is still replaced.

**The backup still failed,** with 155 of 183. [A minute's entries had come to share one file](../the-disk-at-the-close.md), so a backup from the same minute overwrote the open epoch's writes.
Each epoch's entries now begin a file of their own, which costs up to six files a minute in place of one. `own.TestABackupThatIsUnpackedOverTheLogTakesNoLaterWrite` shows it.

**Limit.** A stop releases a row that is held back, flagged `incomplete`, since the disk may not return.
