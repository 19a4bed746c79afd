# An alert ended when others seemed to take its writer's place

**Found by** a tester, beside [an earlier fix](an-alert-had-the-wrong-writers.md).

**How it showed.** A rule grouped by `service`. The slow node's database writer hung while its web service wrote the same metric, and the alert was resolved. So was one whose writer hung in the epoch in which another joined.

**Cause.** Writers were counted by metric, and newcomers were allowed for only once a silence had been seen.

**Fix.** A selector also tallies each group's writers. An alert is held while its own group has fewer than it had, and all groups together do too. That ends for good once fewer are silent than at first ([a later fix](a-held-alert-ended-with-a-restart.md)).
Nodes that have joined since the rule last held are expected to write as the others do.

| Other option | Why not |
| --- | --- |
| Hold until the group has all its writers again | A route's writers come and go with its traffic, so most alerts by route would last an hour longer. |
| Go by the own group alone | An alert by `pod` or `version` would outlast the deploy that cured it. |
| A fingerprint of each metric's writers | It adds bytes to every metric in every summary, and tells only one change at a time. |

**Tests.** `state.TestAnAlertOfAGroupOutlastsTheSilenceOfItsOwnWriters`, `promquery.TestAGroupOfAMetricHasItsOwnWriters`, and `state.TestAnAlertOutlastsTheSilenceOfItsWriters`. One case of the last had demanded an end when nodes without writers join in the very epoch of a recovery. Those counts are also the counts of a hang, so that case is now a known issue, `state.TestAnAlertEndsAtOnceAsNodesWithoutWritersJoin`.

**Cost.** That coincidence holds an alert until the newcomers write, or for an hour. So does a group that ends for good with none in its place. A rule that groups selects its series twice. A note has three more numbers, which earlier releases pass over.

**Still open.** Where only some nodes write, counts cannot tell whether the node that left or joined was a writer. A hang in that same epoch can pass for it.
