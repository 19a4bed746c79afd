# Series that start late passed for new processes

A tester found three faults on real agents, with the JavaScript SDK sending deltas. That SDK starts a series at its first measurement.
The first two came with the rules for [workers that come and go](workers-that-come-and-go.md) and [pools that start and crash](pools-that-start-and-crash.md). Their figures were right.

| How it showed | Cause | Rule now | Test |
| --- | --- | --- | --- |
| A counter that a job raised every 20 s was flagged for good, in a healthy process that reported every 10 s. | Its first, short span became its usual one. Each later span was as long and began late, which was the sign of a crash. | The report must also be late, by the time between the process's earlier reports. | `TestAPeriodicJobIsNoSignOfACrash` |
| A healthy pool with no ids had all its counters flagged for good, because of one gauge that was seldom set. | The gauge began anew after each report that it skipped, and so passed for a new worker's. | A report with a delta that begins just where its series ended is no new worker's. | `TestAGaugeThatSkipsReportsIsNoNewWorker` |

**Still open.** The second fault remains if the gauge's report has no such delta (`TestAGaugeThatSkipsReportsIsNoNewWorkerThoughNoDeltaFollowsOn`).
Ignoring gauges here was considered and not tried: a pool with no running totals could then crash as a whole and leave its gauges short with no flag.

The third is older, and open too (`TestACrashIsMissedThoughTheNextProcessIsSlowToServe`). A process crashed 1.5 s after a report, its successor first measured 0.5 s after its start, and an epoch read 824 for 1,000 with no flag.
The successor's first span is shorter than usual, so it passes for a series that starts late. Its report's late date does tell them apart, if the sender has a steady timer.
Judging by that date alone was considered and not tried: it would also flag healthy senders that stall or keep no timer.

The same tester saw an older fault: after a worker of deltas was replaced, its pool's observable gauge was right, but flagged for all 26 epochs of the run (`TestAPoolsGaugeIsSoonTrustedAfterAWorkerIsReplaced`).
In a model the flags end after about five minutes. The cause was not traced, and nothing was tried.

**Cost.** Eight bytes a series. The time between reports is not kept across an agent's restart; the sender's interval stands in for it at first.
