# Pools of OTLP workers as they start and crash

Four faults, all of processes that have no `service.instance.id` or keep one across a restart. CI found the first, and a tester the others, on real agents.

| How it showed | Cause | Rule now | Test |
| --- | --- | --- | --- |
| Two healthy SDK processes that started 10 s apart were flagged for two minutes. | The [doubt of a new worker](workers-that-come-and-go.md) also met a pool's first workers. | A process whose series all began before the resource's first report has replaced none, and is not doubted. | `TestAWorkerThatBeganBeforeTheFirstReportIsNoCauseForDoubt` |
| Four workers crashed together, and an epoch read 1,000 for 4,000 with no flag. | The first newcomer excused every series that had stopped, and the doubt began only with the second. | A newcomer that follows a pool begins the doubt too. | `TestOneNewcomerDoesNotStandForAWholePoolThatCrashed` |
| A sender of deltas crashed soon after a report, and epochs read 811 for 1,000 with no flag. | A hole of under a quarter interval passed for a series that starts at its first measurement. | Such a series is shorter than usual. One of the usual length that begins over 5% late shows a hole. | `TestDeltasThatAreLostSoonAfterAReportAreMissed` |
| Healthy workers that were forked together stayed flagged. | A delta followed a series whose lane another worker had just taken on. It got a new lane, and the one left over was missed. | It takes a lane that is waiting. | `TestForkedWorkersWhoseSeriesStartLateAreFlaggedOnlyForALoss` |

**What failed.** Excusing a process for its earliest series let a wrong figure through in an older test, and so did taking a series' last span for its usual one.
Flagging only the growth after a hole left an epoch unflagged that lay wholly in it.

**Still open.** The last fault remains where workers report about 50 ms apart, which is how near two dates must be to pass for one (`TestWorkersThatReportSomeTensOfMillisecondsApartAreNotFlagged`).
In a model of 150 steady pools, spread over 4, 80 or 300 ms, those that ended flagged fell from 131 to 38. Nothing more was tried.

A rerun of random pools on real agents showed an older fault, [since mended](missed-after-one-report.md). Two workers lost their second reports and one its fourth, and three epochs read half with no flag.
A resource counted as shared only once overlapping reports followed on from earlier ones, which kept jobs from passing for a pool. Counting any overlap was considered and not tried: it would have every job that runs beside a steady sender missed for five minutes.

**Cost.** A pool that crashes as a whole is flagged from its first newcomer on. If fewer workers come back, the others are missed only for those two intervals. The figures after that are those of the workers that run.
