# Recorded series differed from their expressions

**Found by** the check that opened this round, on real agents.

A recorded series is made by a query of its own for each selector that reads it. That went wrong in four ways, of which the last was found while mending the others.

| What showed | Cause | Now |
| --- | --- | --- |
| A recorded `fleet or partial` failed after one partial epoch. | Two series got the same name and labels. | They are united, unless they have samples at one time. |
| `x - x offset 1m` fell to 0 after five minutes. | Each query counted its totals from its own start. | All the queries of one evaluation count from one epoch. |
| `limit` failed a rule that kept to it. | It counted the series of a whole range. | It counts each epoch's. |
| `@ end()` gave every epoch the last one's value. | It meant the range's end. | Such a rule is evaluated epoch by epoch. |

The cost, which was not timed: a recorded total is read from as far back as its alerting rule looks.

The tests are `alert.TestARecordedSeriesMayComeFromSeveralInTurn`, `TestARecordedTotalGrowsAsItsExpressionDoes` and `TestARecordingRuleIsEvaluatedAndLimitedInEachEpoch`.
