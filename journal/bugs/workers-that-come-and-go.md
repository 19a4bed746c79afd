# OTLP workers with no id passed for each other

**Found by** a tester, on real agents: Go-style workers with deltas read 1,627 for 1,200 in a rolling restart, and steady ones 800 or 900, with no flag. A model of workers with running totals had shown 2 such pools in 5,000.
A model of the tester's workers showed a wrong figure in 22 of 1,720 pools with deltas and no id. The 1,627 itself was not seen again, so that it had one of these causes is inferred.

## Deltas

Each process's reports are paced in a lane. A delta was matched to a series within a quarter of its span, and to a lane within 50 ms, so workers swapped lanes or shared one.

| Fault | Rule now |
| --- | --- |
| Workers a few seconds apart swapped lanes before the resource was known to be shared. | A delta goes on from the report that ended exactly where it begins, if there is one. |
| Two reports that ended in one millisecond went into one lane. When one worker then exited, the other's next report passed for a sender that never moves its start. | A lane takes each series once for a date, if the starts differ a little or another lane is waiting. |
| A lane that had lost its worker so was missed for five minutes. That was the flag on two steady workers that lasted for over 150 s. | The same two rules. Flagged epochs of steady pools fell from 10.8% to 4.5%, where pools with ids have 2.7%. |

A first version let a delta take another worker's series along to its own lane, so that the other worker was no longer missed. An older test caught that.
A second took twins for two workers if a Collector had split them over two requests and one began later, and flagged most of their epochs. Two workers' starts must now be within 50 ms.

Comparing old and new on such inputs showed two older faults, both mended.
After the agent's restart, a pool's idle series passed for silent workers, and were flagged for five minutes. They are no longer saved.
The second of two twins whose start never moves was spread over its whole life, with no flag. It now has the first one's span.

## Running totals

In both known pools, a worker that had started within 2 s of another passed for that one with a start time that had wobbled. That needed three quarters of the series' last interval to have passed, and an early last report made that short. It is now the timer's interval.

That mended the two, but 25 of 10,000 other pools with restarts were wrong, in many ways. They were not traced one by one. One rule took 23: when a new process joins others of its resource, all its metrics are flagged for two intervals.
The other two had a rare series end all of another worker's, in a report that showed that both were running. One more in 15,000 had a new process's growth spread over time before its predecessor's last report.
In one of a further 6,000, a last report 11 s after the one before passed for a sender that reports once an epoch, and its epoch was 11% too high. The sender's own interval now rules that out.
In another, a worker's second report just missed a close. That epoch is short with no flag, since a process that has reported once looks like a job that has ended.
That is [open in part](missed-after-one-report.md) (`TestAProcessWhoseSecondReportIsLateIsMissed`). At the close the agent has had the same one request from a job, whose epoch is whole, and from a worker, whose epoch is short. Flagging both would flag every job's metrics after each run.

**Tests.** `TestWorkersWhoseDeltasEndTogetherStayApart`, `TestWorkersThatComeAndGoGiveNoWrongFigure`, `TestTwinsPassForNoOtherWorkers` and `TestAWorkersIdleDeltaIsNotMissedAfterTheAgentsRestart`.

**Cost.** A pool with no ids is flagged for two intervals after each restart, and so for good if its workers are short-lived. In the model's pools with one restart in 500 s, flagged figures rose from 15 to 18% to 23%. A `service.instance.id` for each process prevents that.
