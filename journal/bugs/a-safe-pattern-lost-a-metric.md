# A safe pattern lost a metric

**Found by** a tester. With `metric=~"requests_.*"`, the writers of one of two metrics died on every node, and the safe routes gave 84 a second for 300.

**The cause.** Each row was judged by the metrics that it had.

**The fix.** A safe query first lists the metrics that its pattern passes, in its range and the five minutes before. Every row is then judged as if it had named them.

A tester then found that one partial epoch in those minutes emptied the list, since their series were named `peerstat_partial_*`. The list is now made whatever the status.

**Tests.** `promquery.TestASafePatternMissesAMetricWhoseWritersHaveDied` and `promquery.TestASafePatternMissesADeadMetricAfterAPartialEpoch`.

**Cost.** One more read for such a query. A metric that is retired refuses it for five minutes, and a new one for the length of its range. After five minutes a dead metric passes for a retired one, unless the query spells it out.
