# The history after a deploy and a scale-in

**Found by** a tester, on real agents.

**How it showed.** Thirty nodes were restarted in batches, and then 27 got SIGTERM. In 4 runs of 13 the three that stayed had no epoch from before the deploy, and `lacks` was empty.

**The cause.** After a deploy only about six archivists hold the past. A stopping one asked the two next in line, once. Those are as a rule archivists too, and were stopping as well.

**The fix.** The archive is handed on as a record is: to one successor after another, and to any peer that is known to stay. The stop waits while one is copying it.

**What failed.** At first the successor replied only when its whole refill had ended, which kept ordinary stops past 2.4 s. It now replies once it has all that the stopping node had.

**Test.** `TestHistoryOutlivesADeployAndThenAScaleIn`.

**Cost.** An archivist's stop may wait for its successor's refill. No format changes.
