# The last disk had the only copy

**Found by** a tester, on real agents.

**How it showed.** Eight agents got SIGTERM one after another, and were all started again before the close. If the last to stop could not save, or was not back in time, the writes of all eight were lost.

**Cause.** A node saved only the summaries that no peer had taken. Each handed its own to those that stopped later, so all ended on one disk.

**Fix.** A node always saves its own summaries. The rolls keep the copies from counting twice. It still drops those that it adopted and passed on, or a fleet's disks would hold the square of its size.

Another tester found that the next process's first save, after 2 s, erased them, so that a crash then lost the epoch. It now keeps what it restored for as long as that can count.

**Tests.** `TestARestartOfTheWholeFleetOutlivesTheDiskOfTheLastToStop` and `TestSavedReadingsOutliveACrashOfTheNextProcess`.

**Cost.** After every clean restart the new process offers up to three summaries that a total may have already. The layout of the state is the same.
