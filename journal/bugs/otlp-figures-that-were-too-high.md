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
