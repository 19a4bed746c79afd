# Four tests that depended on their surroundings

**Found by** single failures of the test suite, and a reading of its limits.

**`TestShortAudit`** once counted a node that its plan had paused. The agents shared the test's process group. When such a group loses the shell that started it, the kernel wakes its paused members.
A small script showed that, and that a process with a group of its own stays paused, so each agent now has one. The one failure itself was not traced.

**`TestObjectivesAndDashboardThroughAPartition`** failed in 3 of 9 runs whose agents were paused for 5 s. A pause makes an agent refuse one of the scenario's writes, which rightly raises `PeerstatInputDropped`,
and it can leave the test's one burst out of the answer. The test now excuses that alert only for an agent that did refuse such a write, and makes the burst again if its epoch lacked a node. It then passed 12 of 12.

**`TestWhatFallsSilentAcrossARestartIsMissed`** took it for granted that its notes reach the disk within 2.5 s. It now waits for them.

**`TestAFleetIsUpgradedFromFormat2AndRolledBack`** once took a right answer for wrong. A node stopped before its epoch's write, so its half had a flagged counter with no reading, and the check asked for a minimum all the same.
Such an answer must now be flagged, and have no gauge.
