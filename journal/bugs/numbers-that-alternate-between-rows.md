# A crash forgot numbers that had no gap

**Found by** an independent test of the clients.

**How it showed.** One feeder sent 1 to 400 in order, dated into two minutes in turn. After a crash, 335 of the 400 retries got 400, "too many gaps". So did a number that had never been sent. e10c37fd does the same.

**Cause.** The log is read one row at a time, so the odd numbers came before the even ones. That passed the ceiling of 31 gaps, and what is forgotten stays so when the gaps fill.

**Fix.** Recovery joins the table, the entries and the marks first, and applies the ceiling once. It takes 16 bytes for each named entry meanwhile.

**Test.** `own.TestNumbersThatAlternateBetweenRowsOutlastACrash`.
