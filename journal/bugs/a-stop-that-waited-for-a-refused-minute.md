# A stop that waited for a refused minute

**Found by** an independent test of the operator's tools. e10c37fd did not have it.

**How it showed.** Six agents took writes dated eight hours back. After a few pauses of 250 ms, 5 of 16 stops took 7 to 15 s. Every peer was healthy, and no request was open. No data was lost.

**Cause.** Peers refuse a minute of over six hours ago, and take its hour instead. So no reply could show such a minute to be safe, and it passed for a last copy.
A strained node also leaves out the rows that are safe, so its shelf never came into step. It waited for the strain to end.

**Fix.** Such a minute may be a last copy only if its hour may, once a peer has taken an hour that has it.
On real agents 3 of 72 stops took over 10 s without it, and none of 84 over 1.3 s with it. Every write was counted.

**Wrong guess.** A first test with one old minute passed without the fix. It takes writes over several epochs, so that some rows are already safe.

**Test.** `settle.TestABusyHostStopsOnceAPeerHasTheHourOfAnOldMinute`.
