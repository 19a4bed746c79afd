# Short windows that passed for whole

**Found by** `TestSettlingAuditOfStops` on overloaded cores, and by reading the code for its cause.

**How it showed.** In 2 of 32 runs, a final window had a labelled figure 1.5% or 0.8% below the audit's. The first sighting was 0.5%, and its record was not kept.

**That was the judge's error.** After a restart of the whole fleet the stripes are added up again. The judge compared the window with the last event of a reader that had stopped before the deadline, and that event was not final.
Each window was exactly the sum of its final stripes. The judge now uses only readers that ran until the deadline and agree.

**Three real faults** came up in the search, though no record showed them.

| Cause | Fix | Test |
| --- | --- | --- |
| A read that began before the deadline and ended after it was `final`, with figures from before. | Its start decides. | `TestAReadThatBeganBeforeTheDeadlineIsNotFinal` |
| A minute whose stripes had yet to come owed nothing when they came short. | It owes what its shortest stripes lack. | `TestAMinuteOwesTheNodesThatItsStripesLack` |
| A slice that was ahead in one minute hid that it was behind in another, since only the window's totals were compared. | A checksum over the minutes is compared too. | `TestASliceThatIsAheadInOneMinutePaysNoDebtOfAnother` |

**What failed.** A floor of 1 on such a window's debt was simpler than the checksum, but a forgotten node then stayed owed.
