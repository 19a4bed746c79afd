# One pace for all the series of a process

**Found by** a tester, on real agents, with no fault of the agent.

## How it showed

A sender with no `service.instance.id` restarted, and a route of the old process came again in the new one's second report. Epochs then read 2,000, 500 and 500 for 1,000, with no flag.

A second seeded test, of one to three workers that restart, with or without ids, failed 49 of its first 600 schedules. Even one steady process with an id could read 2,502 for 5,000, if its deltas came and went.

## The cause

Every series had its own place in the sender's time, and [three rules](otlp-figures-that-were-too-high.md) tried to keep those places equal. Each rule had its exceptions, and none worked for workers that share a resource.

## The fix

The place now belongs to a *lane*: one process's reports of one metric. A point joins the lane of its report, or the one whose last report it follows. Its series keep only their waiting growth, so they cannot be out of step,
and the three rules are gone. Growth that is dated before its lane's epoch counts at once, flagged.

The same test then showed four smaller faults among workers with one resource:

| Fault | Fix |
| --- | --- |
| Workers that were forked together report within milliseconds, and shared a lane. | Dates that are only near count as one report within one message alone. |
| A worker's new series passed for another worker's under a new start time. | It is new if the worker's other series go on with that very start time. |
| A worker that started just as another reported took over its total, and both then advanced it, for good. | It is given back when its first owner reports again. |
| A series that left a lane took along time that another process had used. | It starts from its own last point. |

`TestWorkersThatRestartGiveNoWrongFigure` shows them all.

## What the lanes broke

The tester then found two inputs that 78fb152 had right, and that now gave 100 for 200 with no flag. The earlier rules for keeping step had broken them too.

- **A part of every report comes an epoch late**, as from a Collector's batch processor. The lane took its series for idle, each time. It now goes back for the first such part, in flagged epochs, and stays that much further behind.
  A lane of its own for the late part was thought through and dropped: traffic that moves between the parts would again count twice or not at all.
- **One metric has series on two timers whose dates coincide.** A point now joins a report only if it did not begin well before it, and a series that keeps a shorter interval leaves the lane.

`TestAPartOfEachReportThatComesLateIsWaitedFor` and `TestTheSeriesOfOneMetricMayBeOnTwoTimers` show them.

## The cost

A part of a delta report that is late for the first time can look idle until it comes, as [a lost one](what-no-agent-can-mend.md) does. Parts that are later than the next report count at once, and stay flagged.

Deltas of one metric that a script posts in separate requests, each with its own dates, look like several workers. One that it then leaves out is missed, as a silent sender is.
