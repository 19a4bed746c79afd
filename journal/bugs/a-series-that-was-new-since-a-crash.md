# A series that was new since a crash lost its first report

**Found by** an independent test of the connectors.

An agent was killed between two OTLP reports, and restarted with its log. The next report had a new cumulative series, `status=500`, at 100. It got 200 and counted 0, flagged.

The log has each series' base, but nothing of its sender. So there was no evidence that the series had been absent, and its total became a base.
It now counts from zero if another series of the same metric and report goes on from a logged base, and if its value is believable for that span. Relabelling changes all of a metric's series, so it leaves no such witness.

A metric that is wholly new in that report goes by the sender's other metrics. But the last process may have dropped it, or have taken only a part of its one report.
So the log's memos have a hash of the choice of metrics and labels, in up to 10 bytes, and the witness must be in two reports that were taken under today's choice. Otherwise the metric starts from a flagged base.

The tests are `otlp.TestASeriesThatIsNewSinceACrashCountsFromZero` and `TestAMetricThatIsNewSinceACrashCountsFromZero`.
