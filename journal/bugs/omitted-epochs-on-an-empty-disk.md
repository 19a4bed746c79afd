# A restart on an empty disk omitted epochs that it did not count

**Found by** a tester, on real agents with no saved state. One scrape lacked an epoch that had ended just before a restart, and `peerstat_answer_omitted_epochs` was 0.
Six more such scrapes were in a fleet that also ran 78fb152, which counts no epochs of a restart. Which release gave them was not recorded.

With no saved state an agent cannot tell a restart from a new fleet. So it counted only those epochs of the last minute for which it had an answer, and had none until a peer had given it the history.
The tester's record is gone, so that this was the cause is inferred. The test shows the same page.

Now an answer for an epoch that opened before the process started shows that the fleet is older. From then on, the last minute's epochs that are still to be fetched count too.

**Test.** `TestTotalsOnAnEmptyDiskCountTheLastMinuteAsOmittedThoughNoPeerGivesIt`.

**Cost.** A node that joins a fleet in its first minute may count a few epochs from before the fleet's start.
