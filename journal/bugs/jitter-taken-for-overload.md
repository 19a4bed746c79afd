# Jitter was taken for overload

**Found by** the audit's plans of stops, on a machine that had other work.

**How it showed.** When 8 of 11 agents stopped, some took 3 to 4.5 s. After a restart of the whole fleet, windows of labelled metrics lacked epochs that an earlier read had had.

**Cause.** Rules that are meant for saturated hosts went by a queue of 50 ms, or by two late timers in two epochs. The simulator shows each with no load at all.

| Rule | Effect | Now |
| --- | --- | --- |
| In a scale-in, nodes [keep their places](a-scale-in-that-keeps-its-tree.md) for a close up to 4 s ahead. | With series and 60 ms of jitter, stops took 8 s. | Unless the link is congested, they do so only for a close within 0.6 s. |
| Each of three stages of a stop lasts four times the queue longer. | A silent peer let each run out. | Unless the link is congested or the node has kept its place, none is lengthened beyond 2.1 s. |
| A strained reader does not turn to the live rows. | It missed the epochs whose holders had restarted. | That takes a congested link, or a host that keeps pausing. |

A stopping node also offered two records in turn to a peer that had left, at a second each. Where most peers stop, it now begins with those that are known to stay.

These are simulated fleets of 12, at 10% loss, in which one of nine stops took over 3 s.

| Jitter | Before | With the first rule changed | With the second too |
| --- | --: | --: | --: |
| 60 ms, with series | 96 of 120 | 1 of 120 | not run |
| 150 ms | 300 of 300 | 14 of 150 | 0 of 210 |

With the first rule changed, we also stopped three quarters of 96 nodes on saturated hosts, 2 s before a close. None of 12 fleets ended short, as before.

**Wrong guess.** We first thought that the live rows had never been made, or had gone with their root.

**What is left.** Once replies are 300 ms late, stops take as long as they did. The audit allows that only where its plan makes hosts busy, so it fails on a machine that is saturated.

**Tests.** `TestAScaleInOnIdleHostsDoesNotWaitForAFarClose`, `TestAScaleInOnIdleHostsIsPromptBesideASilentPeer`, `TestAStopDoesNotBeginWithASuccessorThatHasLikelyGone` and `TestABriefStallDoesNotKeepAReaderFromTheLiveRows`.

**Cost.** On hosts that are busy but not congested, a stop has less time for spare copies and goodbyes, and a read whose holders are silent also asks the keepers.
