# A node that had run alone paid every other node's debts

**Found by** a tester, on real agents.

**How it showed.** A node started with no seed but itself, and later joined a fleet. Minutes that waited for a cut-off node turned final, with 1 of 1,000,001.

**Cause.** A fleet of one covers every id as vacant, and covers add up as sets.

**Fix.** The rows of a node that has never had a peer also say what they cover without those ids. An epoch in which a fleet ran goes by that. When such a node gets company, it covers the ids around it again.

| Other option | Why not |
| --- | --- |
| Owe an epoch that counts fewer nodes than it expects | The newcomer makes up the number. |
| A node by itself covers only its own id | After a rollback, a single node would have no final window. |
| Neighbours claim each silent node | It costs rows for each silent node in each minute. |

**Wrong guess.** At first it did not cover again. A fleet that covers a minute only after the join leaves some ids to the newcomer, and about 18 of 700 random schedules kept a minute owed.

**Tests.** `window_alone_test.go` in `lab/faults`.

**Cost.** About 20 bytes in such a node's rows, in a trailing field that earlier releases ignore.

**What is left.** Rows that an earlier release made or added up lack the field. For fleets of several nodes, see [a pair that ran alone](a-pair-that-ran-alone.md).
