# A stop behind a cut rate

**Found by** `TestWindowsOutliveADeployAndAScaleInOnBusyHosts`, once another change had redrawn its losses. An audit of a rolling deploy on busy hosts showed long stops too.

**How it showed.** A stop took its full 22.5 s, and still left two records with nobody.

**Cause.** Busy peers acknowledge late, which the pacer takes for a queue. It had fallen to 16 KB/s, shared among twenty readers' layers, so no 245 KB page of a record arrived in time. Each new try counted as a sign of progress.

**Fix.** What a stopping node gives away goes before layers, at no less than 2 Mbit/s and with 24 symbols in flight. A node that has lingered no longer adds the queueing time to its goodbyes again.

**What failed.** Precedence alone still left a stop of 22.5 s in one fleet of four. With the floor, the longest in eight fleets took 9 s.

**What stays over 3 s.** In those fleets 2% to 37% of stops did. Most of that is the time that a root serves its children and that goodbyes are retried, both of which [keep other nodes' writes](a-scale-in-on-busy-hosts.md).

**Test.** The same one, which demands that every node is back within 6 s.

**Cost.** Readers of a stopping node's stripe wait behind its records. On a link under 2 Mbit/s it may fill the queue.
