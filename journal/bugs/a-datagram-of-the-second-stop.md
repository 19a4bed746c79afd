# Windows waited for a node that was running

**Found by** a tester, on real agents. A node stopped, started behind a cut, stopped again as that healed, and came back on an empty folder. Every later minute waited for it.

**Cause.** A late datagram of a stopped node is taken for word of its restart. A peer that knew only of the first stop heard the second process while that was stopping, and dated the restart after the second stop. So the successor awaited a process that never was.

**Wrong guess.** We had blamed the successor's own first sighting.

**Fix.** The process must be heard for 5 s, which the end of a stop does not take. The restart is dated at its first datagram, or 30 s before its last.
We first asked for 30 s, the longest stop. But a starved node that is heard late would then depart while it runs.

**Tests.** `faults.TestANodeThatOnlyEverStoppedCleanlyIsNotAwaitedBesideItself` and `roster.TestAStoppedNodeThatIsHeardRunsUnlessItHasStoppedAgain`.

**Cost.** If a restart's announcement is lost and no total has the node, peers learn of it up to 5 s later. A second stop that goes on for over 5 s after a heal can still pass for a restart, which `roster.TestASecondStopThatIsHeardForLongIsNoRestart` shows.
