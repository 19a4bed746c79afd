# Statuses of a collapsed deploy

A rolling restart of 1,000 agents on a saturated machine gave four statuses that the audit refused. Its record was not kept, and the same plan on a quiet machine had none of them.
So each was looked for in the code, and in 90 simulated nodes on three cores at 30% loss: `TestADeployOnCollapsedHostsGivesNoWrongStatus`.

## `departed` nodes, and a region that expected too few

These were bugs, which broke D27 and D28. A scripted case ended on `converged` with 64 of 71, for `partial` with 64 of 76.

| Cause | Rule now |
| --- | --- |
| Word of a restart goes to the keepers once, and a strained steward compares with them once a minute. A keeper that had missed it counted every total as lacking the node, and spoke for the region once that was absent. | A copy abroad counts a miss only if the whole region is absent. If a census from home has fewer stops than it has, it takes its own back. |
| An adopter's copy had one entry, dated after the epoch of its report. So it reported none of one name, and a region of one fell to zero. | A report does not claim names that its tally leaves out. |
| A restarted node on a starved core lost its one announcement, and was in no total for 50 s, though peers heard it. | Any datagram from over 30 s after a stop's epoch shows that the node is up. |
| A copy that lacked names raised `departed`, while the count still had those nodes. | `departed` rises only with a count by names. |

`TestARestartThatItsKeepersMissedIsNoDeparture` scripts the first.

## A stream that gave 97 after a final answer of 319

A stream's events keep their order, and a read does not wait for them. So a reader that lags sees an earlier revision, which says that it is not final, after another request has had the final one. That breaks no promise.

But the code had a way to *end* on 97. A final answer was called a repeat if the node had shown it before, even to a watcher that was still waiting for its stripes. If those then came back to the layers last told, the stream dropped it.
It is now a repeat only to a watcher that has had it. No simulated run took that way.

## A node that had lost input

That was right. A process that does not run for 5 s, or turns a write away before it has joined, marks its epoch (D21). The audit knows only of its own pauses, and of refusals whose receipts reach it, and its proxy was 9 s late.
In the simulated collapse each of eight seeds had an epoch with one or two such nodes, with no pause in its plan.

## Restarted nodes with final answers of 3 and 11 nodes

That was right too. A new process adopts the summaries of peers that stop, and makes their total if it reaches nobody else. Those peers are gone before the deadline, so no older process gives that answer.
It is `partial`, its figures are exact, and D3 and D5 demand that it be given and stay. `TestARestartedNodeAnswersForTheSideThatStoppedAroundIt` shows it. The audit's rule holds only while some older process of each side runs on.
