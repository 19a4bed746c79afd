# Minutes were owed by nobody

**Found by** the random schedules that are judged by receipts, in 4 of 700. A minute stayed owed, and named no node to forget.

**Cause.** In each, the vacant ids beside a node that had gone were left to that node.

| History | Fix |
| --- | --- |
| The last nodes of a region ran with no quorum, and then died. Newcomers covered only their own time. | A silent node's neighbours cover the ids around it in the epochs that are older than every running node. |
| A neighbour died as the quorum was lost, and a newcomer came between them before it was back. | What a node has gained is also judged in the first epoch that it catches up. |
| All crashed, and no disk had a newcomer's name. Its neighbour took it for an expired tombstone. | That needs a horizon by which one can have expired. |

A node that has caught up also looks past a neighbour whom the last quorum lacked, though its copy has counted no miss yet.

**Test.** `faults.TestSchedulesWhoseWaitsOnceDidNotEnd`.

**Cost.** One row for each minute of such a node's last 40, from each neighbour.
