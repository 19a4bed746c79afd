# A rollout went on past agents that refused writes

**Found by** an independent test of [the fix for a start inside a cut](stops-that-hide-a-restart-in-a-cut.md). No release had it.

**How it showed.** Agents that had restarted and reached only each other reported `not_rejoined`, and gave 200 for `/readyz?for=rollout`. A bad firewall rule could so take every batch in turn.

**Cause.** They count each other, and their saved state expects the whole fleet. That was all that readiness asked.

**Fix.** `?for=rollout` gives 503 until the agent takes writes, and the manual's upgrade now waits for that.

Plain `/readyz` is as it was. After a stop of the whole fleet, nodes take writes only once the last to stop is back, or 90% are. A start that waited for that batch by batch would never get there, and a node cannot tell it from a cut.

**Test.** `TestAgentsThatRefuseWritesStopARollout`.
