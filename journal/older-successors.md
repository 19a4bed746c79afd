# Successors of an earlier release

**Found by** a tester, on real agents.

**How it showed.** In both cases a process of 78fb152 took over a name from one of this release, as in a rollback. It confirmed a write that the answer then lacked.

| What the newer process did | The answer |
| --- | --- |
| It restarted, and got `leave` and SIGTERM in the epoch that it sat out. Its successor started in that epoch too. | `converged`, 8 of 8, with no flag |
| It hung, was replaced, and woke to input that had waited for it. | `partial` and `incomplete`, in 6 runs of 6 |

**Cause.** In the first, the stop [hands over the next epoch](a-leave-in-the-epoch-of-a-start.md) with no readings. A successor of this release learns that from the disk or from its peers, and confirms nothing for that epoch. 78fb152 knows neither sign.
In the second, the woken process [asks its replacement what it has confirmed](a-woken-process-asks-first.md), and the calls of 78fb152 do not say.

**It is open**, and has no test. With this release on both sides neither happens. The [changelog](../CHANGELOG.md#upgrading) has the steps that avoid both in a rollback.
