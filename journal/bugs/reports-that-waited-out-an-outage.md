# Reports that waited out an outage landed in one minute

**Found by** an independent test of the connectors.

A sender of 100 a second queued its OTLP reports while the agent was down for 150 s. Three final minutes then read 0, 0 and 20,000, for 6,000 each. The last was `incomplete`.

A lane learns from its first report how long after its own time growth counts, which includes the difference between the clocks. After a restart that report was as old as the outage, so the whole backlog was moved up to the present.
Growth that has waited for the agent is now delayed only by what was usual before, or else by one interval. So after a crash it goes by the sender's clock, as the growth of a gap already did.

The test is `otlp.TestReportsThatWaitedOutAnOutageReachTheirOwnMinutes`. Only its cases with a crash failed before, though real agents also showed the fault after a clean stop.

On real agents that mended seven kinds of sender of eight. The last collects nothing while it retries, so its next delta spanned the outage, and passed for a new interval. `TestADeltaThatSpansAnOutageReachesItsOwnMinutes` has it.
