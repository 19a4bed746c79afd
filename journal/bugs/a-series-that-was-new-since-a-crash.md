# A series that was new since a crash lost its first report

**Found by** an independent test of the connectors.

An agent was killed between two OTLP reports, and restarted with its log. The next report had a new cumulative series, `status=500`, at 100. It got 200 and counted 0, flagged.

The log has each series' base, but nothing of its sender. So there was no evidence that the series had been absent, and its total became a base.
It now counts from zero if another series of the same metric and report goes on from a logged base, and if its value is believable for that span. Relabelling changes all of a metric's series, so it leaves no such witness.

A metric that is wholly new in that report has no witness either, and still starts from a flagged base.

The test is `otlp.TestASeriesThatIsNewSinceACrashCountsFromZero`.
