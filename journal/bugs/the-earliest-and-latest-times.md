# Prometheus's earliest and latest times were refused

**Found by** the check that opened this round, on real agents.

Proxies ask for series and labels between those two, and got 400, as they lie beyond the 200 years that a query reckons with. Lists now clamp their times to that span.

The test is `promquery.TestListsTakePrometheussEarliestAndLatestTimes`.
