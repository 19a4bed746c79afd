# OTLP figures that were too high

**Found by** the review of 78fb152, and then by the seeded schedules of `TestFaultsGiveNoWrongFigureAndLoseNothingAcknowledged`.

## How it showed

| Input | Read, with no flag |
| --- | --- |
| A Collector's retries deliver held-up deltas newest first | 2,000 for 1,000 |
| Traffic moves to a new series of the JavaScript SDK, which starts at its first measurement | 1,667 for 1,000 |
| A process is replaced by one with another instance id | A gauge of 80 for 40 |
| A sender's clock goes back | 150 for 100 |

## The cause

Each series has its own queue, from which an epoch takes one epoch's length. The sum is right only if all the queues are at the same time, and that time runs as the agent's does. Nothing kept them so.

## The fix

- A new or idle series is spread over its whole report, and starts at the time that the metric's other series have reached. One that gets out of step is brought back, in a flagged epoch.
- A delta that has been overtaken gets no queue. It counts at once, flagged.
- An epoch that holds a series and its possible replacement is flagged, until the older one reports again and so shows that both run.
- A span that is neither the usual one, nor the time between two arrivals, is flagged in every epoch that takes some of it.

The first rule at first let an old, idle series take the place of one that had begun within the epoch, which flagged sparse deltas for nothing. `TestIdleDeltasAreZerosAndNotALoss` caught that.

Of the first 3,000 schedules 21 still failed, and 30,000 showed more. The test now always runs one seed of each kind:

| Fault | Fix |
| --- | --- |
| After a backlog only the busy series caught up, and one that had gone idle paid out its old growth on top. This was most of them. | A series that the metric's latest has left behind catches up too. |
| A series was put in step after it had given its share, and gave a second. | It is left alone, and brought back at the fill. |
| A series appeared with growth that had been rejected under other attributes. | Its first span is flagged. |
| A gauge's only point was rejected, and its sender then fell silent. Nothing missed it. | A sender's shortfalls last while it is missed. |
| A repeat of a gauge's old point passed for a second process, or for a loss. | It is ignored. |
| After a sender's clock went back, a repeat passed for a fall, and 16 reports were lost. | A lower total that is no later than the latest date is a repeat. |
| A step of the clock was hidden by an equal delay at the agent's restart. | Times of arrival are no evidence across the agent's absence. |
| After a crash, a stale retry became a total's base, and growth that the last process had counted was counted again. | A gap that begins before the process did is only a new base. |
| A new series was put in step, and then caught up by itself. | It goes by the series that it follows. |
| A slow sender's last report, at its exit, got the tolerance of a script that has no timer. | That needs two short intervals. |
| A backlog came out of order, so a later point became a new series' base, and the growth before it was lost. | After a gap the base is kept, and an older point adds the difference. |
| One long silence stayed a habit for ever, and kept a series late and flagged. | Only a silence about as long renews the habit. |

`TestDeltasThatComeNewestFirstAreFlagged`, `TestASeriesWithAStartOfItsOwnKeepsStepWithTheOthers`, `TestAGaugeAndItsReplacementAreNotAddedWithoutAFlag` and `TestAStepOfASendersClockIsFlagged` show the bugs.

The rules that kept series in step were later replaced by [one pace for all of them](one-pace-for-a-process.md).

## The cost

A service that gains a process may have its gauges flagged until its older processes have reported again. A step of a sender's clock flags one interval.

## The rare schedules

Four of the first 4,000 had a flagged epoch that was 7 to 15% too high. A trace of each piece that was queued and paid showed three causes. With those mended, 8,800 more schedules showed two others, the next 4,000 one, and the next 6,000 two. Each of those had failed before the mends too. The test now always runs these seeds.

| Seed | Read | Cause | Fix |
| --- | --- | --- | --- |
| 2981, 3044 | 10,765 for 10,000, and 5,681 for 5,000 | A lane skips a backlog in several steps. After each, up to a twentieth of an epoch that it had skipped was paid all the same. | An epoch that has skipped has no such leeway. |
| 3539 | 10,733 for 10,000 | The clock stepped back in the first span after a crash. The base before it has no span, and that zero passed for the usual one. | The noted interval is the usual one until a report has a span. |
| 3654 | 11,493 for 10,000 | A process's last reports got 503, and came again after its successor's first. A successor waited for its predecessor only if it came second. | Growth that was held up until a later lane began comes late. |
| 8461, 13493 | 5,331 for 5,000 | Deltas took the time that their lane had skipped for idle time, and took it again. | What an epoch had taken before a skip stays taken. |
| 14435 | 5,591 for 5,000 | A series began just after the clock stepped back, and so dated its start before its report's. | In such a report no series starts before the first. |
| 19389, 32956 | 6,245 for 5,000 | A step of the clock or a gap made a report span 12 or 12.5 s, and so look like a script's, of which each is an epoch's. | A report that is in doubt gets no such tolerance. |
| 24705 | 5,331 for 5,000, in three epochs | A series that was new just after a restart was spread over its process's whole life, beside the series whose traffic it had taken. | A first value that seems older than its report comes late. |
| 25996 | 11,280 for 10,000 | A step made the first span after a crash too short to be doubted. | The noted interval says that the sender is slow. |

**Left.** We took the fault for mended too soon. The next 9,000 schedules had four more, which had all failed before too. One is mended above, and the others later. After those, 9,000 fresh schedules showed one more cause, and 15,000 another.

| Seed | Read | What happened | Fix |
| --- | --- | --- | --- |
| 28233 | 11,410 for 10,000 | After a crash and a rejected report, a new series' first value had no span, and counted at once. | It comes late. |
| 29152 | 6,531 for 5,000 | The clock stepped back in the first span of a metric that the agent had only followed since its restart. | The sender's other metrics give the usual interval. |
| 32257 | 5,501 for 5,000 | The clock stepped back by more than an interval, among deltas that waited out a crash. | Reports that have waited may not overlap as a script's may. |
| 42021 | 14,075 for 10,000 | A lane moved over a gap, whose report then came and was paid in time that the epoch had used. | That time stays taken. |
| 62063 | 11,465 for 10,000 | The clock stepped back while the agent was away. | Misdated growth that has waited comes late. |

Mending each cause will not end this, so we tried one rule: growth comes late whenever its piece is in doubt. It failed in two ways. None of the first three pieces above was in doubt. And a sender whose every report is in doubt, such as one that moves its start time, read 0 in all epochs.

The last 18,000 schedules had four failures, which all fail without these mends too. `TestRareSchedulesOfFaultsRaiseNoEpoch` has the first, and is expected to fail.

| Seed | Read | What happened |
| --- | --- | --- |
| 83810 | 5,276 for 5,000, flagged | The clock stepped back by over two intervals, 7 s before the traffic moved to a new series. Not traced. |

The other three are mended, and the test always runs them.

| Seed | Read | Cause | Fix |
| --- | --- | --- | --- |
| 71516 | 9,423 for 10,000, with no flag | A sender exited in its second interval after a crash. It had shown only one span, so its short last report had a script's tolerance. | A span that equals the noted interval shows a timer. |
| 82585 | A total 11,500 too high, as late growth | A gap of 50 s just before a crash with no log became the noted interval. The 40 s between two stale retries then passed for one report's. | With no log, totals that come faster than they were made are only a base, up to the agent's start. |
| 83746 | A total 19,000 short, flagged | The clock stepped back while the agent was away. A retry was then dated later than a higher total, and passed for a fall. | A lower total that has waited for the agent, and was made before the higher one came, is a repeat. |

The fix of 82585 has a cost. With no log, a true backlog from the time of the outage looks the same, so it is left out and flagged.

That rule at first held with a log too, and passed every test. But a series that began during the outage then had its whole value owed at each report of the backlog: 346 for 206.
`TestABacklogCountsOnceAfterACrash` was written to check that suspicion. It also showed two older faults, wherever the backlog has a gap: 242 and 146 for 206.
Both came from a base that was kept only for the log's own series, and only until their first growth. Every total from before the start is now kept as one.

Of 3,000 fresh schedules, 102378 has a flagged epoch of 11,812 for 10,000, with or without these mends. Its traffic moves to a new series during a clean restart, after a step of the clock. Not traced.

### The last five

Both untraced seeds were traced piece by piece. With those mended, 28,000 fresh schedules had no epoch that was flagged and too high, and showed two older faults of other kinds. The next 45,000 had one such epoch. The test always runs all five.

| Seed | Read | Cause | Fix |
| --- | --- | --- | --- |
| 83810 | 5,276 for 5,000 | After a step back, a report was cut down to the time that had not had its growth. A new series took that shorter span, with its whole value. | The lane keeps what was cut, so every series of the report is cut alike. |
| 102378 | 11,812 for 10,000 | A lane moved over a gap at a restart. The gap's reports then came, passed for another process's, and were paid on top. | A lane begins anew after a gap, so growth that was held up until then comes late. |
| 221786 | A gauge of 225 for 150, with no flag | A step back began a second series. Retries then set the old one in the next epoch, and ended the doubt about the new one. | A retry does neither. |
| 227639 | Two metrics absent, with no flag | After a restart that kept more metrics, a retry of a silent sender's last report passed for a later one that left the others out. | Only a report with a later date leaves a series out. |
| 332879 | 10,968 for 10,000 | The clock stepped forward in the first span after a crash. The second differed from it, and so had a script's tolerance. | A span that equals the noted interval shows a timer, whatever came before it. |

These are again mends of single causes. A pool of processes and one process with a stepping clock can send the same points, so we found no one rule, and the fault stays open.
Of 6,000 more schedules, 405684 read 6,500 for 5,000, flagged, as it did before these mends. The clock stepped back while the agent was down. The new process first heard a delta from after the step, and then a retry from before it, whose dates overlap as two workers' would. `TestRareSchedulesOfFaultsRaiseNoEpoch` now has that seed.
Making every held-up delta late if it opens a second lane should mend it, but would do the same to a real pool's backlog. That was not tried.
Seed 308677 was once flagged at its end, on a starved machine, and passed 150 times since. We suspect a stall between the two clocks that `time.Now` reads, which would look like a step.

## A total that goes back and forth

A total came as `route=a` and `route=b` in turn, and a window had 1,800 for 1,200. We took that for flagged, but only its first epochs were. All later ones read 400 for 200 with no flag.

The very same bytes come from two totals that each grow by 100 a report, and are reported in turn: on two timers, or in parts of which every other one is lost. Their growth is 2,300.
To count one total would lose acknowledged growth there, so both count. But two real totals seldom stay within one report's growth of each other, so the metric is flagged while each goes on from where the other stands, and for five minutes after.

A first version flagged one interval at each turn. With reports that go to either Collector at random, most runs still had unflagged epochs: a series is forgotten after three reports, and its growth is paid for as long as it was away.

Tests: `TestATotalThatGoesBackAndForthBetweenAttributesIsFlagged`, and `TestTwoTotalsThatAreReportedInTurnAreNotFlagged`. `TestATotalThatGoesBackAndForthBetweenAttributesCountsOnce` shows the limit.

## 970 of 1,000

`TestInstrumentedServices` once found 970 of a histogram's 1,000 in live answers, behind a Collector on a saturated machine. We suspected batches that overtake each other, and a change of scale.
But `TestBatchesThatOvertakeEachOtherLoseNoGrowth` had all 1,000 in 600 schedules.

We then paused 30 real agents for 0.5 to 4.5 s just after the last requests, each behind the real SDK and Collector. Fifteen had from 900 to 985 of some metric in live answers, and two of them just 970.
Each of the fifteen lacked an epoch's answer, and had all 1,000 in a window. An epoch of 1 s is final 1.5 s after its close, so a node that stalls across that close may have no answer for it.
No figure is wrong. The test demands what it did, and a failure now says how many epochs had no answer.
