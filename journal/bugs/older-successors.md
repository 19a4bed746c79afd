# Successors of an earlier release

**Found by** a tester, on real agents.

**How it showed.** In both cases a process of 78fb152 took over a name from one of this release, as in a rollback. It confirmed a write that the answer then lacked.

| What the newer process did | The answer |
| --- | --- |
| It restarted, and got `leave` and SIGTERM in the epoch that it sat out. Its successor started in that epoch too. | `converged`, 8 of 8, with no flag |
| It hung, was replaced, and woke to input that had waited for it. | `partial` and `incomplete`, in 6 runs of 6 |

**Causes.** In the first, the stop [handed over the next epoch](a-leave-in-the-epoch-of-a-start.md) with no readings. A successor of this release learnt that from the disk or from its peers, but 78fb152 knows neither sign.
In the second, the woken process [asked its replacement what it had confirmed](a-woken-process-asks-first.md). The calls of 78fb152 do not say, and the question itself, from an older process, made it drop its open epoch.

**Fixes.** The stop waits until that epoch has opened, so any successor sits it out as the epoch of its start. The sign on disk is no longer needed.
A tester then found that a successor on the same folder gave up after 4 s, since the folder was marked as stopping only once the hand-over began. It now is at the signal (`TestAFolderIsMarkedBeforeTheHandOverBegins`).
Another tester started 78fb152 at another address during the wait, and it lost the next epoch's writes in 10 runs of 10. The leaver now stops at once when it hears a namesake, and hands over nothing (`TestALeaveThatWaitsGivesWayToASuccessorElsewhere`).

A woken process with no readings for the open epoch calls a namesake as the younger, and puts its true start where 78fb152 does not read.
If the reply is from 78fb152 it stays the younger for good. To take the name back at a close would race with the other's first write.

**What was not chosen.** Peers could drop the empty summary when they hear a successor, or offer it late. But in a rollback those peers are of 78fb152 too.

**Tests.** `TestALeaveHandsOverNoEpochThatOpensAfterItsExit` and `TestAProcessThatWakesLeavesItsNameToAReplacementOfTheLastRelease`.

**Cost.** Such a stop takes up to 15 s longer, so its ceiling of 2.4 s is now in `TestAStopCutsALeaveShortInTheEpochOfARestart`, which is expected to fail. If the epoch is further off than that, the fleet is not told of the leave, and the agent exits with status 6.
A clone's call is up to ten bytes longer. After any pause, a clone of 78fb152 may be counted in place of an older process, and both may sit out that epoch.

**Limit.** 78fb152 still loses writes if it is started beside a process of its name that is running or cut off, as it does beside one of its own release.
