# Alerts past their ceilings

**Found by** a review of the manual's limits. Both ceilings are now stated limits, and the agents report each. Only the first was reported.

A total has room for the lots of eight sets of rules. Of further sets, about 64 nodes of the fleet send, so a small set in a large fleet may have no sender. Its agents report `alert_configs_differ`.

| Option | Why not |
| --- | --- |
| Every node of such a set sends. | The fleet's main set may be the one that is left out, and all its nodes would evaluate and post. |
| Sets take turns in one slot. | A sender could not hear its note in the other epochs, and e10c37fd would keep its own eight. |
| More lots | e10c37fd drops them, and any number is a ceiling. |

A note has room for about 100 alerts. Only the senders know the others, so if all three are lost, their `for` starts over. It could be worked out from the last hour's answers, at the cost of evaluating each rule for every epoch of its `for`.

`alert.TestEachSetOfRulesHasASenderInALargeFleet` and `TestManyPendingAlertsOutliveAllTheirSenders` show the limits, and `TestSendersReportAlertsThatFindNoRoom` the report.
