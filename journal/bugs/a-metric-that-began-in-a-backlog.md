# A metric that first appeared in a recorder's backlog was not missed

**Found by** reading the code, after [the fix for known metrics](a-backlog-that-outlasted-its-promise.md). It was not seen on real agents.

**Cause.** A recorder that is behind promised only the metrics that the agent had taken from it. Live answers lacked a later one, with no flag, until the drain reached it.

**Fix.** It promises every well-named metric that has been in its backlog.

**Test.** `recorder.TestAMetricThatFirstAppearsInABacklogIsMissedAtOnce`.

**Cost.** None.
