# Damage in the journal of rows

**Found by** the check that opened this round, by reading the code.

**How it showed.** One flipped bit in `recent.log` lost every later row of that file, and nothing was reported.

**The cause.** Reading stopped at the first bad frame, as it would at a torn tail.

**The fix.** It goes on to the sound frames, and reports `rows_damaged`. That costs nothing.

**Test.** `TestDamageInTheJournalIsReportedAndCostsOneRow`.
