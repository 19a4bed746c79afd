# Windows waited for a node that was running

**Found by** a tester, on real agents. A node stopped, started behind a cut, stopped again as that healed, and came back on an empty folder. Every later minute waited for it.

**Cause.** A late datagram of a stopped node is taken for word of its restart. A peer that knew only of the first stop heard the second process while that was stopping, and dated the restart after the second stop. So the successor awaited a process that never was.

**Wrong guess.** We had blamed the successor's own first sighting.

**Fix.** Such a datagram shows only that its process was up 30 s earlier, and only if it had been heard by then.

**Tests.** `faults.TestANodeThatOnlyEverStoppedCleanlyIsNotAwaitedBesideItself` and `roster.TestAStoppedNodeThatIsHeardRunsUnlessItHasStoppedAgain`.

**Cost.** If a restart's announcement is lost and no total has the node, peers learn of it up to 30 s later.
