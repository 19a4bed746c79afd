# One judgement of whether a figure is whole

**The problem.** Testers got five short figures out of safe reads with HTTP 200, two of them on a calm fleet. The HTTP API, PromQL, alerts and the command each had a judgement of their own, and each looked only at what was present. Whatever was wholly absent passed: a region, a metric, an epoch.

**The choice.** `render.Judge` is the one judgement. It takes figures and a query, and says whether they are partial, which regions are short or unknown, and why the query may not have them. An answer of the HTTP API is built on its verdict. PromQL asks it about each row, alerts have PromQL's notes, and the command exits with the worst status that it was given. PromQL's own loop over regions, which built a whole answer for each, is gone.

What is absent must be known from somewhere else, and each kind has its source:

| Absent | Known from |
| --- | --- |
| A region | The node's answers, the window's debts, or rows that say a node sat out. Failing those, the fleet expects more nodes than the listed regions do, and the rest count against any pattern. |
| A region or a metric that the query spells out | The query |
| A metric under a pattern | A listing of the range and the five minutes before it |
| An epoch | The window's `missing_epochs`, or a selector's end |
| A writer, for an alert | How many nodes wrote the metric when the rule last held |

## Options

| Question | Option | Outcome |
| --- | --- | --- |
| A region that was down | Have rows that say a node sat out expect that node. | Rejected. It would change what sums store and mend no old window, and a region that was stopped on purpose would be missing for ever. The reader does it, and only if the fleet lacked nodes. |
| Nodes in no listed region | Take the fleet's most expected, less the regions'. | Not enough. A region may learn of a new node later than the fleet does. It is capped by what the lowest epoch lacks. |
| A pattern's metrics | Compare the rows that the query reads anyway. | Rejected. A level reads one epoch. |
| | List the last hour. | Rejected. A retired metric would block a controller for an hour. Five minutes is how long a quiet counter has a series. Spelling the names out demands them for good. |
| An epoch that is pending | Give it the samples of the one before. | Rejected. A counter would stand still, so `irate` would be 0. |
| | Move back the whole query. | Rejected. It would also move `time()`, and selectors with an offset that need no moving. The innermost `@`, or else the outermost subquery, is moved. |
| An alert's writers | Hold whenever a metric's coverage falls. | Rejected. A count of errors ends by not being written, and every such alert would last another hour. Counters are left out. |
| | Compare with the fewest writers while the rule held. | Rejected. One writer's blip would hide the next hang. The count falls at once, and rises by a hundredth an epoch. |
| | Compare the most writers in the rule's range, then and now, added up over whole metrics. | Built first, and wrong. [A tester broke it in five ways](bugs/an-alert-had-the-wrong-writers.md). Each alert now compares the most that it had with the newest epoch's. |
| | Compare the newest epoch's, then and now. | Rejected. `max_over_time` holds on after the hang, so the silence would be taken for usual. |
| | Count the nodes that do not write. | Rejected. New nodes of another service would hold every alert. Newcomers are expected to write only once a silence has been seen. |
| A region that changed size in a window | Divide its fewest writers by its most expected. | Built first, and wrong. [It refused a healthy fleet](bugs/a-region-that-shrank-was-refused.md). |
| | Divide by what its smallest epoch expected. | Rejected. It would pass a region that grew by nodes whose writers never started. |
| | Add to its fewest writers the most that the fleet lacked. | Chosen. It is never too high, and is exact in a whole fleet. Passing on each region's own lowest epoch would be exact in all, and is left to do. |
| Missing epochs under `min_coverage` | Give them a coverage of 0. | Rejected. Every window of a young fleet would show 0, and one restart would refuse a month. The share of epochs that are present must reach `min_coverage`. |
| A sum that folding has cut short | Refuse any that is folded, as PromQL's safe routes do. | Rejected. The HTTP API gives bounds, and a large tenant's are close. What `match` is known to have must reach `min_coverage` of the most that it can. It had passed with any share. |
| A day that has only a backfill | Call it converged, since no node was expected. | Rejected. A backfill that is half done looks the same, so a safe read would pass it. It stays partial, and the command says why. |

**A wrong guess.** A window by region with a coverage of 1 and two thirds of its readings was put down to regions' rows that had less than the fleet's. That fault was real, and the simulator shows it. But on real agents the case failed again after the fix: the window lacked two epochs, and coverage leaves missing epochs out.

**How it is checked.** Random queries run against Prometheus's engine over plain samples. One test demands equal results. The other gives the reference the epochs that are yet to come, and demands that a safe query be refused or whole. The first found that a subquery which reached the future used stand-ins without saying so. CI makes 200 of each, and `-queries` more.
