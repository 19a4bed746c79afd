# A doubt deleted a gauge's reading

**Found by** a tester, on real agents.

**How it showed.** A feeder wrote `latency_ms=9000` with a promise, got `counted: true`, and died. The answer was flagged, but its maximum was 10: the reading was gone, and in later epochs so were other writers'.
And `incomplete` for a gauge, followed by a write of it, left no flag at all.

**The cause.** A write's `incomplete` and a promise's `otherwise` used the doubt that is meant for two senders of one series, which takes the series' reading back until it is written again.

**The fix.** Both now flag the metric until the close and leave its readings, as the manual says and as they always did for counters.

**The test** is `TestADoubtedGaugeKeepsItsReadingAndItsFlag`.
