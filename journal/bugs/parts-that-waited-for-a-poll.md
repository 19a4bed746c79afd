# Parts that waited for a poll

**Found by** `TestTheBestTwentyCandidatesDie`, when other changes redrew its losses. Both causes were old. Polls are 1.2 s or more apart while a total lacks a crowd, so each made the answer late.

| First | Cause | Fix |
| --- | --- | --- |
| 4.3 s | A node got the fleet's total from a mate, and both its parents made it their bridge. It offered their 158 nodes back to them for two polls. | It makes the giver a bridge as soon as all its parents have bridged to it. |
| 2.9 s | After a failover a node's first parent was the deputy, which holds others' parts back. Latecomers went only there. | They go to the parent that made the total. |
