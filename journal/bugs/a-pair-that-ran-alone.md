# A pair that had run alone paid a fleet's debts

**Found by** a tester, on real agents. Two new nodes ran as a fleet of their own, and then joined a fleet of five. A minute that waited for a cut-off node turned final without its 20 writes.

**Cause.** Only [a single node](a-node-that-ran-alone.md) marked its covers. A pair is a quorum of its own, and took every other id for vacant.

**Fix.** A fleet that has never had over 1, 3, 7 or 15 nodes marks its covers with that size. An epoch that had more nodes trusts only such a node's own id. A node that learns of those nodes covers the epochs again, as it does whenever its fleet grows past a size.

| Other option | Why not |
| --- | --- |
| Give each fleet an identity | It would close the whole kind. But founders must agree on it before they cover, and one node with the wrong one would keep every minute open. |
| Mark the exact size | Nodes differ on that for an epoch at each change. |
| Count nodes when two fleets show | Debts that outlast the roster are known only from covers. |

**Tests.** `window_small_fleet_test.go` in `lab/faults`. 300 random deploys had no new wait, and 1,300 random schedules had one.

**Cost.** About 40 bytes a node and epoch, or 2%, in fleets of up to 15, and one small file in the write log. Earlier releases ignore both.

**What is left.** The joining fleet is trusted if it has over 15 nodes, has ever shrunk, or is in the same range of sizes as the other or a higher one. `faults.TestAFleetOfLikeSizePaysNoDebtOfTheFleetThatItJoins` shows that.

The one wait is schedule 40017. A fleet of three gained a fourth node behind a cut, and all crashed before any disk had its name. Only its rows say that there were four, so nobody covers that epoch again. An agent saves a new size within a second, and the simulator does not.
To trust the covers unless a quorum's rows expect more would end that wait. But a pair would then pay the debts of a fleet that had no quorum.
