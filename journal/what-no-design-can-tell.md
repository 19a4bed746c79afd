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

## Inputs of connectors

Each row has two histories that give an agent the same bytes.

| One history | The other | What the agent does, and why not otherwise |
| --- | --- | --- |
| An old total of 500 comes into view. | A service has its first 500 errors. | It counts them. To flag or refuse would do so for every new label value of a healthy service. |
| A new process's first delta is an old total. | It is a burst. | It counts it, with a flag from 100,000 a second. To reject it [lost true data](bugs/a-first-rise-from-zero.md). |
| A process with no id restarts, and passes its old total. | Its start time moves, and it observes the same total. | It counts the rise, which is right or too low, and flags that. |
| A gauge's process is replaced. | A second one starts beside it. | It holds both, flagged, until the first is overdue. |
| Workers share a port, a resource or a StatsD address, and their figures never show it. | One process sends the same figures. | It takes them for one. To flag all senders with no id would flag most healthy ones. |
| A series expires and regrows to its old value, a StatsD sender dies, or a sender has yet to reach this node or was forgotten with its folder. | Nothing happens. | Nothing was confirmed, and nothing can be flagged. |
| A Unix sender with a small buffer drops a datagram. | It never sends it. | The kernel tells only the sender. |
| Prometheus A has gone, and the agent restarts. | A is slow, and its scrape came during the restart. | It waits two more minutes before it shows a new series' total. The other course would hide a first burst from A. |
