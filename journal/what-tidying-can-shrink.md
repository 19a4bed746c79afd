# What tidying can shrink

The protocol had 45,726 lines outside tests at ac96335f, and 53,926 at bf50cd41. The aim was to get back to the first figure with no change of behaviour.
That failed: the steps below made it 63 lines longer, and moved some more to `internal/migrate`, which has 203.

## How sameness was checked

Six `bench` runs (real, starved, deploy, cold, the queue run, and 1,200 nodes in one region) and 30 `fuzz` schedules of ten modes ran with fixed seeds before and after.
Their reports were the same to the letter, apart from the simulator's own time and memory.

## What was done

| Step | Result |
| --- | --- |
| Long functions | `Roster.settle`, with a cyclomatic complexity of 74, became the rules of `roster/review.go`. Eight others, from 42 to 49, are now at 40 or less. |
| Migrations | They are in `internal/migrate`. It is three packages: the roster imports the reader of old counts, and rows need packages that import the roster. The third reads files, which the protocol may not. |
| Dead code | A log format that no release wrote, an unused lot, four methods and a field. `deadcode` finds only the lot, because it takes every exported method for callable from a template. A list of definitions that have no use, from `go/types`, found the methods. |
| Doubling waits | Nine use `clock.Backoff`. That saves no lines, since each was one. Those that halve, or begin at a measured round trip, stay as they were. |

## What was not worth doing

- **Merging copied code.** With tests and imports left out, the tree has 116 pairs of places that share five lines or more, and 112 only in shape. The 80 longest are mostly lists of constants and fields.
- **One way to ask a peer.** `recall` and `settle` share a list of open calls and a search in it. They differ in the width of an id, in when a call is given up, in who may reply, and in what follows a restart of the peer.
  The roster asks through other nodes, and `series` asks for layers along an outline's path. A shared type would need a switch for each difference, or would change timing and the wire format.
- **Prometheus's parser for `figures/match`.** Ours takes names with dots unquoted and needs no braces, and it checks a pattern's cost before it compiles it. Programs rely on the first two, and the agent on the third.

## What the rest would take

The growth is in features: `limit` is new with 2,290 lines, and `settle` grew by 1,900, `roster` by 1,160, `rollcall` by 940, `own` by 570 and `past` by 500.
The largest saving in sight is to drop the holders in `recall`, estimated at 2,500 lines and 350 more in `past` and `stop`. It would cut single epochs by region from an hour to minutes.
One protocol for calls might save 500. Together that leaves about 50,700, so the aim needs a feature to go.

## The demo

It linked five packages of the lab into every agent. These were the options:

| Option | Cost |
| --- | --- |
| Move it to `peerstat-lab` | Users of the packages lose it. |
| A second program that has the agent too | The packages double in size, and the demo does not run the installed agent. |
| A second program that `peerstat demo` starts, and that Go builds on first use in a clone | A lone copy of `peerstat` cannot run the demo. |

The last was chosen, since it keeps the documented commands. Go builds only in the clone that the program came from, so that no other folder's code runs.
The gain is small. A release build went from 32.5 to 31.7 MB, and `peerstat-demo` has 8.5 MB.
After 40 idle seconds, three agents of each kind had 27.4 to 27.8 MB resident before and 27.2 to 27.5 MB after. Private memory stayed at about 3.5 MB.
