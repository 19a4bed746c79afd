# A restart just before a heal

**Found by** an independent test of the promises, on seven real agents. e10c37fd does it too.

**How it showed.** A site of two was cut off, and the majority took a dated write. The site restarted 12 to 24 s before the heal. For 1 to 6 s afterwards it called that minute `converged` and `final`, with 7 of 107, in 8 fleets of 8.

**Cause.** A node [marks its sums as one-sided](final-on-both-sides-of-a-cut.md#after-the-heal) while it lacks a majority's answer. The marks are in memory, and a new process set none until its second close.

**Fix.** It is spared only the epoch that it sits out.

| A process may be apart | Simulated restarts that gave the stale figure |
| --- | --- |
| From its second close | 16, 20, 24 and 28 s before the heal, of 13 tried |
| Once it has any total | 16 s, of 13 |
| From its first close | 16 s, of 19. Sides are noted every 5 s. |
| From its first epoch's start | None of 19 |

**Test.** `faults.TestASiteThatRestartsJustBeforeAHealCallsNoStaleMinuteFinal`.

**Cost.** After a restart of all seven simulated nodes, an old minute is `final` again after 29 to 38 s, where that took 10 to 18. A restart of one node or one site cost nothing, in five phases of the epoch.
