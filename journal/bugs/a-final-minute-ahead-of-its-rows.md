# A final minute grew before it said so

**Found by** a tester, on real agents. A node that had been given up behind a cut came back. For 4 to 10 s its 1,000 orders were in a final minute whose `amended` and `written_off` were as before.

**Cause.** Its live answers go straight to the history, and its rows take some 20 s to rise. The sums of a node that has been apart are marked as one-sided, which keeps windows open until the rows have met. Its live answers were not.

**Fix.** They are marked too.

**Test.** `faults.TestAFinalMinuteGainsNoWriteAheadOfItsRows`. The random schedules no longer give a sign a minute to show.

**Cost.** Such a minute is open for up to 40 s after the heal.

**What is left.** Marks end by time. Rows that take longer, or are lost with their node just after the heal, still leave the growth with no sign.
