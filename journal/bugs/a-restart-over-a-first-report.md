# A restart over an OTLP process's first report

**Found by** a tester, on real agents with the JavaScript SDK at its defaults.

**How it showed.** An agent was down for 9 s just as a new process first reported. The SDK gave that report up, and its next got 200. Of 13,450 sent, 1,500 were counted.

**The cause.** A new total counts from zero only if it began within about one interval, since an older one may be a known total under another name. This one was two intervals old, and was taken for a base.

**The fix.** If the agent has been away since a total began, it may be one interval older.
That would have let a young total count twice if its resource changed across the restart, so the next process now knows under which resource each young total came.

That passed the tests, and the real run lost as much as before. An agent that had no sender yet saved no state, so the next did not know that nothing had been counted. It now always saves one.

Allowing the same for a worker that joins others of its resource was undone. A tester showed that a total whose start time had moved by 1 ms then passed for such a worker's, and counted twice (`TestAFirstReportCountsOnceThoughItsStartMovesAcrossARestart`).
So that worker still loses the growth, flagged. `TestARestartOverTheFirstReportOfAWorkerWithNoIDLosesNothing` is expected to fail.

**A series that was new in an early second report** was lost in a like way, with no fault: 300 errors of a process that exited 75 to 90 s after its start. Its start was too old, and the report too near the first to prove the series absent from that.
A report whose other series go on from one that was heard now proves it. It is flagged, since a part of the first may have been lost (`TestASeriesThatIsNewInASecondReportCountsHoweverSoonThatComes`).

**Fractions.** The same tester restarted an agent every five epochs under a counter that grew by 0.15 in each, and 0 of 3.75 were counted. The carried fractions were not saved. They now follow the rest of the state's postscript, which 78fb152 passes over.

**Tests.** `TestARestartOverAProcessesFirstReportLosesNothing`, `TestARestartOverTheFirstReportOfAllLosesNothing`, `TestAYoungTotalThatMovesToAnotherResourceAcrossARestartCountsOnce` and `TestARestartKeepsFractions`.

**Cost.** Such a report is spread over both its intervals, so the process's figures are older until they catch up in a flagged epoch. Every clean stop writes a small file. The saved state has the labels of each series with a fraction twice.
