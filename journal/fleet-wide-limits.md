# Fleet-wide rate limits and quotas

## The problem

A limit for each customer could be built on the fleet's figures only with a sidecar that read a labelled counter. Tried on 12 agents, one of 125 lines held steady traffic, but let 97% of a flood through that pulsed every 10 s.
In a cut it gave a compliant customer 17 of its 45 requests a second, and a quota of 5,400 ended at 7,422. Its readers sent up to 913 KB an epoch.

## The controller

Six controllers were compared in a model with exact sums, request by request. These are the worst settled minutes, as multiples of the limit.

| Controller | Where it failed |
| --- | --- |
| Drop by allowance / demand, with no memory | Pulses got 2.2. |
| Local buckets, shared out by recent demand | 1.6 when traffic moved, and it denied 46% of a compliant key of 1/s. |
| The same cap on every node | 2.6 when traffic moved. |
| **Drop, with debt and remembered demand** | A sudden fivefold rise gets 1.9, against 1.3 for the two above. Thirtyfold bursts over a trickle reach 5 in single minutes. |

The last one is in `limit/control.go`, and has since learnt to [allow for clients that react](clients-that-react-to-denials.md). The model had no gossip, and three things changed once it did.

- **A root does not always hear whom its answer counts.** At a heal the answer is whole, but one side's counts have gone to that side's root. Demand looked low, and 5,000 nodes had a minute of 1.36. Twelve and 300 nodes never passed 1.1.
  The root now scales demand by the share of the usual reports that it has, and takes the rest to have admitted their share.
- **A missed answer is carried, and not dropped.** Admissions wait for the next list, which refills for both epochs.
- **A side that has only just lost most of the fleet decides nothing.** Otherwise a node that is alone for one close would replace the fleet's list with its own. This was reasoned, and its gain was not measured.

## How counts travel

| Option | Verdict |
| --- | --- |
| Labelled counters, in stripes | Not built. Every node would fetch the stripe, keys would fold at 50,000, and each decision would be history. |
| The headline's lots | Not built. A note has 2 KB, and a merge keeps one note and adds nothing. |
| The last epoch's tree, at the close | Not built. It competes with the live answer, and a parent that has died since loses its subtree. |
| **The peer that brought this epoch's total** | It has just worked, and the live answer is already out. A cycle can delay counts, and cannot multiply them, since they are moved and not copied. |

The list comes 0.5 to 2 s after the close, where the model assumed 3 s. So a cold flood's first minute is 1.2 to 1.45, and the model's was 1.77.

Reports carry keys as text, sorted and with shared prefixes left out. Hashes would be smaller, but every node must be able to name who is throttled.
They also carry the limit, so only the agents beside proxies need the configuration.

## Quotas

The first plan was to count quotas in the settled view, and read a month's window every minute. That is exact, but makes every decision history, caps the keys, and lets a slow read hold up enforcement. Two other ledgers were rejected on paper:

- **Each node keeps its own total, and the root samples them.** No count can be doubled, but the cost follows the keys, and a replaced node's use is forgotten.
- **Sampling, as for rates.** A grain of a ten-thousandth leaves an error of 1%, which is 14 minutes of a day's quota.

So use is moved towards the root when it reaches a share of what is *left*. Light keys stay where they are, and the count becomes exact as the quota runs out. Every node keeps the booked sums, merged by the higher figure.

That merge loses whatever a root adds to an old sum. It took two tries to stop that at a heal, where the smaller side's root often stays root:

| A root books only if | Worst of the cut's seeds, in seconds of traffic over |
| --- | --- |
| It has a majority, and no child has shown a better list | 53 |
| Its last list was also the majority's | 56. It had fetched that list, but not yet the ledger. |
| Each hop has also vouched for the ledger that came with the list | 12 |

A wrong guess was that the estimate of the other side's use was at fault. It was within 2% all along.

Use is handed from child to parent by an acknowledged message. No such hand-over is exactly once if the link fails between the message and its acknowledgement. In 100 random schedules of about ten faults on nine nodes, with 200 requests an epoch:

| Faults | Error at the end |
| --- | --- |
| 50 schedules of cuts, pauses and stops that begin between rounds | None |
| 50 with crashes too, at any moment and at 10% loss | 26 too few to 272 too many; 6 were over by more than 12 |

### Why that error stays

We looked again at whether faults at any moment could cost nothing. These are 100 schedules each, with the same traffic, at bf50cd41.

| Faults, at any moment | Schedules with an error | Too few to too many |
| --- | --: | --- |
| Cuts, pauses and stops | 14 | 308 to 149 |
| The same at 10% loss | 25 | 63 to 399 |
| Crashes too, with no loss | Most, by a few | 43 to 431 |

There are three causes, and in each a node meets two histories that look the same to it.

| The node sees | One history | The other | To tell them apart takes |
| --- | --- | --- | --- |
| No acknowledgement of its report | The report was lost, so it must be sent elsewhere. | Only the acknowledgement was, so that would double it. | A number on each amount that the root remembers, or waiting for a peer that may be dead |
| Two sums for a key, after a root was cut off | The higher includes the lower. | Each root added other use to one older sum. | A sum for each root, or agreement before booking |
| Its saved ledger, after a crash | It admitted nothing since the save. | It admitted a second's requests. | A write to disk before each reply |

A total for each node and key would settle the first two, and is the ledger that was rejected above for its cost. So the test keeps its bound of three epochs' use, and the manual says not to bill by quotas.

### Who has the ledger

It was on the nodes with limits, and on their paths to the root. If the root alone had limits, a clean stop on an ephemeral disk opened every quota for good.

| Option | Verdict |
| --- | --- |
| Every node keeps it | Not built. One agent's limits would cost a report, a list and up to 260,000 accounts on every node. |
| Whoever has a ledger keeps reporting | Not built. Each new tree recruits new relays, so that ends the same way. |
| Only hand it over at a stop | A crash loses it. |
| **A root with under two children reports to two peers** | Chosen, with the hand-over. A report already makes its taker fetch the ledger and report upwards. It now does so for six more epochs, so the next root hears of it. |

A new agent gave up on the ledger after 3 s, and each of its repeated asks began another transfer of the same 32,768 postings. Waiting while pages came was not enough: on links of 2 Mbit/s at 10% loss, with 40,000 keys, the copies took 18 s, and once starved the fetch until it gave up at 34 s.
With one fetch at a time it takes 6 to 8 s. Pages now have a cursor, since shards in which the asker knows more would otherwise fill every page.

## Envoy's package

`github.com/envoyproxy/go-control-plane/envoy` v1.40.0 took the program from 44.2 to 51.5 MB, and an idle agent from 25.2–27.0 MB to 29.8–30.8 MB, in three alternating runs. It also raised OpenTelemetry's version.
The agent is held to 30 MB, so the few fields are read with `protowire`. The tests' bytes are that package's, and its gRPC client was run against the agent once. Envoy itself was not to be had.

## A decision's speed

Through net/http one core made 39,000 to 43,000 decisions a second, against a target of 50,000. The gate was under 2% of a profile, the kernel 45%, and most of the rest net/http's work on each request.
So `httpapi/decisions.go` takes over a connection that has asked for sixteen decisions in a row, and hands it back at anything else.
[The manual](../docs/contributing/performance.md#rate-limits) has the figures, beside Gubernator's.

## The live answer's wait

These are p99 in seconds, for a million Zipf keys, against the same fleet with no limits (`peerstat-lab limits --faults zipf --control`).

| Fleet | Without | With |
| --- | --- | --- |
| 1,000 nodes, ordinary day | 0.293 | 0.293 |
| 200, real day, three seeds | 3.16 to 3.20 | 3.16 to 3.20 |
| 200, starved day, three seeds | 10.4 to 13.5 | 10.4 to 11.0 |
| 200, queue day, six seeds | 0.65 to 1.03 | **0.74 to 1.69** |

Behind the queue, messages with spare copies gave 0.96 to 1.96, so short ones now have none. Three other cures were worse. Holding reports back by the measured delay gave up to 3.2, and by a fixed 0.6 s up to 2.5. Leaving long messages' round trips out of the measured delay gave up to 3.5. Why is not known.

## Accuracy

[The manual](../docs/contributing/performance.md#rate-limits) has the table. The first run on real agents had calm minutes of 0.85 to 1.16, even for a key on one node. Its cores were also compiling, and the driver dated requests by when they were due.
It now dates them as they leave, and counts the late ones. With none late, the same seed gave 0.97 to 1.04.

With the real day's cuts, pauses and crashes on top, twelve nodes miss several goals: minutes of 0.64 to 1.33, and 30% denied of a compliant key in a cut site of two nodes.
Part of that was a restart, which wiped a node's usual rates. A new process now reports its present ones, and the worst seed is 12%. The rest was not traced.

## Found once it ran

- Appends to the ledger went on into a file that a rewrite had replaced. Only a crash after a megabyte of changes showed it.
- Held use was judged by the old quota after a reload had lowered it.
- Where few nodes have limits, a new agent's random asks found no ledger. Peers now refer it towards the root.
