# A restart resolved a rule with an offset

**Found by** an independent test of the alerts, on real agents.

The slow node was down for 12 s. A rule with `offset 1m` or `query_offset: 1m` was resolved 76 s later, and fired again 20 s after that.

Lost nodes were looked for from the epoch in which the rule last held. With an offset it held throughout the outage, and read those epochs only afterwards. The search now begins as much earlier as the rule's newest figures may be behind. That includes a subquery's step, which had the same fault, and the offsets of recorded series.

The test is `alert.TestARestartResolvesNoRuleThatReadsItLater`.
