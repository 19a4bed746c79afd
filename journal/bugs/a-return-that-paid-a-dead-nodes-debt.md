# A return that paid a dead node's debt

**Found by** an independent test of the operator's tools, on real agents whose folders had been aged by a shifted clock.

**How it showed.** Six nodes stopped cleanly. A newcomer joined their region, took a write, crashed and aged out. Three hours later the six were back, on their folders or on empty disks.
The minute went from owed to `final`, with 3,000 of 80,777, in 4 runs of 4. It stayed `partial`.

**Cause.** A node that returns covers the vacant ids around it for all of its absence, by today's roster. That keeps a dead node for an hour. Neighbours that the node knew before it left are spared, but not those that came later.
[A move](a-move-that-paid-a-dead-nodes-debt.md) did the same.

**It is open.** `faults.TestNodesThatAreBackAfterHoursPayNoDebtOfANewcomer` is expected to fail.

**What was tried.** We had such a node cover only the last 55 minutes. That test then passed, but after some outages nobody else can speak for the rest. Seven simulated nodes, and an outage of 90 minutes:

| Who was away | Owed today | Owed with that bound |
| --- | --- | --- |
| One node, stopped or crashed | 0 | 0 |
| A site, stopped | 0 | 0 |
| A site, crashed | 0 | 210 |
| All, stopped or crashed | 0 | 210 or 211 |

So one long power cut at one site would keep every window that spans it open for eight days, with no write lacking. We did not keep it.

**Not built.**

- The bound could apply only after a clean stop, and only since the start of some peer that still runs. That leaves out crashed nodes, and fleets that have been deployed since.
- The roster could keep nodes that age out for eight days. It would grow with every crash, and we expect that its digests would never agree with e10c37fd's.
