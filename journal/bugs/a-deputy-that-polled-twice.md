# A deputy that polled twice

**Found by** `faults.TestTheDeputyOfABusyWideFleetMakesTheTotalThatTheRootCannot`, once other changes had redrawn its losses. The first total came after 4.2 s, where 3 s is allowed. It had passed by luck: 0.2.0 fails it in 14 of 24 draws (`-luck`).

**Cause.** The deputy had every node after 1.2 s, but made no total until it had polled the root twice. On busy hosts each poll waits five times their delay, so the second came at 2.9 to 4.3 s.

**Fix.** A deputy that lacks nobody waits for one poll. On idle hosts both polls were over before its other wait, so nothing changes there.

| Rule | Draws of 24 that fail |
| --- | --- |
| Two polls | 14 |
| One poll | 4, of which two made a total that lacked nodes |
| One poll if it has every node | 3 |

The bad day with 1,000 nodes in 500 sites at 400 µs an event gave identical figures before and after, on two seeds.

**A second fix.** After other changes 4 of 24 draws failed. The deputy had every node at 1.2 s, and waited for 1.5 s, twice its hosts' delay and a poll. No total of the root's could count more, so it now waits only the 1.5 s.
Carriers whose lead was the root then got the total only when they polled, up to 2 s later, so a deputy that has made the total now serves them too.

The test took the maker of the epoch before for the root. That can be the deputy, and the test then cut off the wrong node. It now asks the lot, and also demands that the root did not make the total. None of 48 draws fails.
