# What no design can tell

**The problem.** Ten known issues were said to be beyond any design, because two histories give an agent the same input and need different answers.
If so, they are limits with a safe default, and a test that demands the impossible shows nothing. So each claim was attacked first: is there any evidence that the agent does not use?

| Case | Evidence that was tried | Outcome |
| --- | --- | --- |
| A cut-off part with no memory | A step that founds a fleet would tell. But a disk image has it too, and a fleet with no disks would need it after each restart. | Limit |
| An unheard restart | A stop could say whether it will be back, but SIGTERM does not. Expecting all stops for 20 minutes would leave each scale-in `partial`. | Limit |
| A lost part of a delta report | OTLP numbers neither reports nor their parts. A series' next start time shows a hole, but so does that of one which was idle. | Limit |
| Equal deltas | A retry may come on a new connection, and two sources on one Collector's. | Limit |
| A restart with no id | A new start time also comes with an observed total that is older than its process. | Limit |
| A second Prometheus's first burst | Neither an address nor a connection is a server. Servers could name themselves, which helps only those that are set up so, and needs totals for each. It was not built. | Limit |
| A change of folder that is undone | Under one name, the keepers of its log know that another process has run. | **Refuted**, and closed. A change of name stays a limit. |
| No second OTLP report | None, but a flag suits both histories. | Closed by its default |
| A scraped service's first errors | The same | Closed by its default |
| The last survivors of a mass stop | A longer wait would find a slow process, at the price of every whole fleet's stop. | Not a limit while a stop ends before its grace does |

[The limits](../docs/limits.md#what-no-design-can-tell) give the defaults. Each has a plain test.

## What the two flags cost

- A dead scrape target now marks all of its node's scraped totals, and not only its own. The figures are as before. Marking only the first failure would miss a target that hangs while it counts errors.
- An OTLP job that reports once marks its metrics for one span of that report, unless its resource says that it is a job. Missing it like any other sender would take five minutes, so a job that ran every five would never be clear.
