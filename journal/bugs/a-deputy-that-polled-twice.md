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

**Left:** those three draws, at 3.3 and 3.4 s and with 187 of 188 nodes. A change to the protocol can still redraw the test into one of them.
