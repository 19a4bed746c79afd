# One follower, many metrics

## The problem

`record --follow` gave one distribution and two counters, all with the same labels. Latency by route and requests by status needed two processes that each read and split every line, or else a latency series for each pair.
Bytes could not be added to a counter at all. And each log needed a service of its own beside the agent.

## The design

A log is described by a list of metrics. Those with the same labels share a table of groups, and those with the same field share its parsing. So a line is split once, and all its readings go in one request with one position.
The flags and the agent's file both fill in that description.

| Question | Chosen | The other way |
| --- | --- | --- |
| How does the agent run a follower? | The command's own code, with an interface of two methods in place of the HTTP client. Its writes pass through the same decoder, as JSON. | Writing batches directly would save the JSON. But it needs a second copy of the rules for dropped labels, promises and refusals. It is the place to start on speed. |
| What is a follower's id? | In the agent, the path alone. | With the settings in it, as for the command, each edit of the file would start at the log's end. Commands need them, since several may follow one log. |
| How are a metric's own labels written? | `requests[status]` | Unquoted, `requests{a,b}` becomes two words in a shell, and the second would pass for a distribution's name. |
| What does a sum do with 0.5? | The line is a fault, and the message says to scale it. | A carried fraction would have to be in the position, for each series, to outlast a restart. |
| What if the log does not exist yet? | The agent waits, and reads it from its first line if it is new and under 64 KiB. | Always from the start would count a month of lines when a disk is mounted late. |

None of the other ways was built.

## What it saves

A million of nginx's lines went through `--stdin`, into latency by route, requests by status and bytes. One command took 4.9 and 5.7 s of CPU, and one for each metric took 9.8 and 9.9 s together.
Those are two alternating runs on a busy virtual machine, and leave out the agent's share.
