# A metric in two units is added up

**Found by** a review of the manual's limits. It is **open**, and no fix has been built.

One service sends a latency in seconds and another in milliseconds. The metric's whole has a mean of 100.1 for 0.2 s and 200 ms. Its coverage is 0, the answer warns, `min_coverage` refuses it, and PromQL keeps the units apart.

No agent can reject the points, since each may see only one unit. An answer could withhold the whole's figures. But a counter's `sum` is always there and its groups add up to it, which programs and Prometheus's totals rely on.

`render.TestAMetricInTwoUnitsHasNoFigureThatMixesThem` is expected to fail.
