# History after mass restarts

**Found by** an outside check on 60 real agents, in which most nodes restart on old or empty disks, and by testers' runs with mass restarts.

**How it showed.** In three ways, each with nothing in `lacks`.

1. Seeds that restarted together on empty disks had no history from before that.
2. Restarted nodes took a cut-off region's answer, 16 of 28, where the rest had 44 of 60.
3. Epochs that had only a minority's answer vanished from the whole fleet.

**The causes.**

1. The seeds took themselves for a fleet of three, heard all of it, and marked every gap as settled. That outlasted their finding the other 57.
2. A majority's total is taken as soon as three peers have replied. By a ledger from before the fleet grew, 16 nodes were a majority.
3. While most of the fleet is down, a refill passes over a minority's totals. An archivist's heir did so too, and then let it stop with the last copy.

**The fixes.**

1. What is settled holds only until the fleet is a ninth larger.
2. A total must also be a majority of the largest that any peer lists. And no refill takes less than the best that it was offered, even if that peer then fails.
3. An heir keeps such totals in trust (`recall/trust.go`). It offers them and hands them on, lists their epochs in `lacks`, and answers with them once it has heard most of the fleet.
   Archiving them at once was weighed, but an archived answer is final, and a better one may be on the other side of a cut.

**Tests.** `TestSeedsThatRestartOnEmptyDisksFetchTheHistory`, `TestMassRestartsOnOldDisksDoNotSpreadACutSidesAnswers` and `TestAMinoritysAnswersOutliveThoseWhoSawThem`.
The first passed without its fix until the restart came before the previous epoch's deadline: any later gap starts a refill of everything.

**On the way.** `TestDepartedNodesAreNamedWhenNineInTenStop` began to fail in one fleet. The survivors' refills asked some 25 dead contacts each, which left a query for missing nodes too few datagrams.
Before these fixes that happened in 3 fleets of 300. A refill now asks only those that it has lately heard, if they are the whole fleet. It still happened in 1 of 120.

**Not a bug.** The same check found a restarted agent's Prometheus total too high by exactly one epoch. That was the epoch which had closed before the start and was not yet final, with which the totals are documented to begin.

**Cost.** A node asks up to 64 peers for their lists once more when the fleet has grown. For an hour after a fleet has shrunk by half or more, a refill must reach most of the fleet, and lists the epochs in `lacks` until then.
