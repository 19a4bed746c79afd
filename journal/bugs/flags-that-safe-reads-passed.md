# Flags that safe reads passed

A tester found three ways in which a short or doubled figure had a coverage of 1.

| Case | Cause | Fix |
| --- | --- | --- |
| A dated write says `incomplete`, or is a doubted retry. Its minute had `incomplete: 3` and passed `safe=true`. | The node's own row of that minute still counted it as whole. | A metric's counts have a fifth number, of flags from rows that count no node. A window takes those out of the whole, but for nodes that sat the epoch out. |
| A dated write is refused. Its minute had no flag, and the minute of its arrival had one. | The refusal was recorded in the open epoch. | It is recorded at its date, for the names that the node knows. |
| A writer with a `promise` of 2 s is silent for 7 s, and is back before the close. The answer had 900 of 3,000. | Promises were judged only at a close. | One that was made in a request with no `feeder` is also judged when the next arrives. A numbered writer retries what it has not delivered, so it is not. |

**Tests.** `faults.TestAFlagAtAPastDateTakesItsNodeOutOfTheWhole`, `httpapi.TestARefusedBodysDateIsFoundBehindItsFault` and `agent.TestAHeartbeatThatComesLateFlagsItsMetricsThoughNoCloseLiesBetween`.

**Cost.** be262857 skips the fifth number, so sums that it makes lose it. A node that flags one epoch in several rows is taken out of the whole once for each.
