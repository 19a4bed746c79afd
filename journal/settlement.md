# How does every logged write reach the history, once?

## The problem

Whatever missed the live answer was gone. With nginx on 30 nodes, a 40 s cut lost 7% of the requests from one side's windows and 27% from the other's.
The cure had to count nothing twice through crashes, clones and restored disks, take a node that was away for days, cost about 1 KB a node and epoch, and leave the live answer alone.
[The design](../docs/contributing/design.md#settlement) describes what was built. Unless it says otherwise, a figure here is simulated.

## The rule

Two designs were modelled before any code was written.

| Design | In its model | Cost |
| --- | --- | --- |
| Region heads keep the live shares with their rolls, and add late leaves | Shares overlap and cannot be split. It lost 26 of 787,076 readings that had a surviving copy, and swapped a counted process out in 247 of 5,000 schedules. | Nearly free when calm. If 40,000 nodes with 200 series miss an epoch, three nodes get 48 MB each. |
| A second tree of fixed shape, in which the heavier of two copies wins | No double count in 6,000 schedules | About 1 KB a node and epoch |

The second was built. Its variants, on 500 schedules each, showed what it needs. Surviving rows were lost in 442 if a region's depth followed its size, in 57 if keys had no boot, and in 5 if a sum was sent only once.

## What changed on the way to code

**One mechanism.** The model had three: a process sends to its keepers, keepers compare, and a first keeper sends sums up. In the code a node puts whatever it makes on its own copy of the shelf, and every shelf that it holds is pushed to the keepers.
Finding keepers is part of the same exchange, since each reply names nearer ones. The only state is two bits for each row and keeper.

**Hours go up the tree too.** The model stopped at six hours, because a late row cannot be told from a counted one once its siblings have expired. Now each process's minutes become an hour, and hours are kept for seven days at every level. That adds one row in sixty.

**A star, not all pairs.** Keepers talk only to the first, whose check stands for theirs. A digest rides on a push that goes anyway.

**A beat of 5 s, not a minute.** With a loop each minute, six levels could not heal in two.

## Bytes

These are for a calm day with two metrics, in bytes sent by a node in an epoch. Each row adds to the one before. The first two are over three minutes, and the rest over five.

| Change | 10 nodes | 100 | 1,000 |
| --- | --: | --: | --: |
| An open minute goes to one other node | 1,191 | 835 | 569 |
| It goes to two | 1,462 | 1,114 | 854 |
| A group's keepers share rows every five minutes | 1,451 | 1,086 | |
| A short form for the usual request, and slices that share their heads | 1,369 | 1,002 | |
| Request ids of two bytes | 1,353 | 990 | |

One other node was too few. About 1% of random schedules lost two disks within a minute, and with them up to a minute of writes. Spreading a row only once it had stopped growing mended one of the four schedules that were looked at, and was removed again.

The five-minute batch was expected to save 105 bytes, and saved about 40. Requests to one peer already shared datagrams, and a batch needs fragments.
Three keepers for a group in place of five would have saved about 100. That was not tried, since they hold the only copies of each region's last 28 days.

With groups taking turns and the other changes since, `bench --nodes NODES --warmup 9 --epochs 30 --seed 1` gave these, and [Performance](../docs/contributing/performance.md#settlement) has the latest. Fleets of under 40 nodes stay above 1 KB. There each node keeps nearly every shelf.

| Day | Nodes | Mean, KB an epoch | Busiest |
| --- | --: | --: | --: |
| `ordinary` (target 1 KB) | 10 | **1.21** | 12 |
| | 100 | 0.98 | 28 |
| | 1,000 | 0.70 | 45 |
| | 10,000 | 0.61 | 75 |
| `real` | 1,000 | 1.04 | 107 |
| `ordinary --series-per-node 100` | 1,000 | 9.8 | 477 |

**Ten nodes still miss the target.** Of 1,290 bytes, 750 were requests and the rest their datagrams' heads and the replies. The requests were 304 for processes' rows, 227 for the history, 182 for groups and 36 for caches.

| Change, each by itself | 10 nodes | 100 | Kept |
| --- | --: | --: | --- |
| A row's first slice leaves out its head, which follows from the epochs | −72 | −50 | Yes |
| A group's keepers share only hours, and check every ten minutes | −254 | −149 | No |

The second still leaves 1,033 at ten nodes. It would make one node the only source of the last hour by region, so each crash of it, and each cut, would empty that hour until it was rebuilt.

Snappy on each batch of small rows then took ten nodes from 1,287 to 1,211, and 100 from 1,004 to 978. A node's own row, sent twice with its datagrams' heads, is 600 of those.

## Keeping out of the live answer's way

**Settlement's replies must teach the link nothing.** At first they were messages like any other. But they go to the same few keepers at quiet moments, so they would make those everyone's freshest contacts, and clear the signs of a queue. They now skip contacts, loss, delay and the search for relays.

**When the row leaves.** A machine that vanishes after the live answer has counted it, and before its row has left, makes the live view the larger for that minute. That can hide other nodes' late writes.

| The row leaves | The gap | Median wait on the starved day | With 100 series a node |
| --- | --- | --- | --- |
| At the next beat | 2 to 3.5 s | 0.58 to 1.06 s | 1.05 to 1.32 s |
| At the close | None | 1.23 to 1.39 s | 1.77 to 2.09 s |
| At the close, unless the link shows any delay | Mostly none | 0.85 to 1.20 s | 1.03 to 1.32 s |
| With the node's first total | About 0.3 s | 0.88 to 1.09 s | |

The first three have seeds 1 to 3, and the last 9101 to 9112. The third left every node without a whole answer in one epoch of two runs in six, and raised the real day's p99 on two seeds of three. The last was chosen.
On its twelve seeds, 85 of 96 epochs were whole, as they were with settlement switched off. 25870f5 had 86.

A row could still wait 5 s for a keeper that had just failed, and a whole minute on a strained node. With 58 nodes on one simulated core, a node is strained at two beats of three, so that was no rare case.
It now leaves 2 s after the close at the latest, and goes to all its keepers if none has it a second later. A strained node does the first only, and only if the row fits a datagram.
On seeds 7701 to 7705 of the starved day, with and without 100 series a node, 70 of 80 epochs were whole, and 71 with 25870f5. The one epoch that differs was short before this change too.

**Stops on saturated hosts.** In a deploy of 150 labelled nodes, the hand-over that the live answer needs has no bandwidth to spare. These are the ranges over two to eight seeds.

| A strained stop | Median stop | Longest |
| --- | --- | --- |
| Has no settlement | 1.0 to 1.9 s | 4 to 11 s |
| Gives every shelf to two nodes, and waits | 2.5 to 2.9 s | 20 s |
| Gives every shelf to one, and waits up to 1.8 s | 1.6 to 2.6 s | 5 to 23 s |
| Gives only the rows that may have no other copy, and waits | 1.5 to 2.4 s | 5 to 16 s |
| The same, after the live hand-over | 1.5 to 2.5 s | 6 to 23 s |
| The same, with the goodbyes, and does not wait | 1.1 to 1.8 s | 4 to 8 s |

The guess was that the bytes did the harm. The wait did as much: a node that lingers is handed other stopping nodes' records.

Random schedules then lost closed minutes in 3 of 1,050, when most of a fleet stopped within seconds and discarded its disks. A stop now gives a new taker 16 KB of each lowest shelf without asking, and uses two takers when keepers are going. That mended two. In the third no node that had joined was left.

**Under strain** the loop first ran every 30 s. On hosts that stay a little strained, a minute then took over two to settle. It runs every 10 s, and the byte rate does the yielding.

## A month without a break

`TestDaysOfHistory -nonstop` keeps four simulated nodes running for 35 days. One is away for three, each is replaced, and all are down for most of day 17. Every window and hour was exact, in one run of 52 minutes.
A simulated day with a full history first took 74 s, since each turn of the loop went through every row. Looking only at what has changed made that 43 s.

## Wrong guesses

- *A tie that was in step is still in step.* An idle shelf is checked rarely, so a stop trusted a keeper that had gone minutes before. Replacing all nodes in turn lost a slice of the history. A stop now checks afresh.
- *Ask all five keepers, and take the heaviest.* A window by region reads hundreds of shelves. The requests used up the allowance, the keepers looked slow, and a node with no rows answered in their place. Reads now go to the first keeper, who asks the others only if they differed at the last check.
- *A node with little room can just refuse old rows.* If it is a first keeper, no late row for that time can pass. A fixed threshold for declining left a fleet of equal small nodes with no keeper at all. So a node declines only if it knows a roomier one.
- *A reply comes from where the request went.* Keepers that had come to be behind NAT declined from their new addresses, and stayed keepers at their old ones.
- *The latest answer is a safe clock for expiry.* A whole fleet can be wrong together, so ageing has a top speed. That alone let a jump of eight hours expire the first part of the hour in which it came, so after a jump a process also keeps its own minutes.

## Open

- [Some late rows are lost](bugs/sums-that-outlived-their-parts.md#when-every-keeper-loses-its-disk) if every copy of one of their siblings went after they were added up.
- A strained node that stops, and whose disk is then discarded, has only its goodbyes' time to pass its rows on. It does not pass on its share of the history.
- On hosts that stay overloaded, 2 KB a second is too little to catch up in two minutes. In one such schedule, charging a small request 256 bytes in place of 1 KB cut what was owed from 324 node-epochs to 94. It was not kept, since it was not tried on the starved day.
- A region far past 40,000 nodes would need another level.

## A margin under the real day's ceiling

On the real day of 1,000 nodes, settlement took 1,499.5 bytes a node and epoch, against a ceiling of 1,500. Half of its requests carry one process's row, and an eighth of the bytes are first checks of new ties. Each figure is of one seed.

| Change | Bytes |
| --- | --- |
| None | 1,499.5 |
| A first check has the hash of the keepers that the sender expects, so that a peer which agrees lists none | 1,489 |
| And any single row goes with no shelf, a short weight, and no source if it is the sender's | 1,457 |
| Rejected: small new rows go with the first check, up to the region | 1,549 |
| Rejected: the same at every level, with the first change | 1,580 |

We expected the last two to save a round trip's datagrams. Probably the rows often went to a peer that then named a nearer keeper, and had to pass them on. That was not traced.

It later stood at 1,470. A tally of the requests showed that half is a process's row going to two keepers in each epoch, in about 160 bytes and two datagrams' heads. A quarter was the first checks of new ties, and the offers that follow them.

| Change, each added to the one before | Bytes |
| --- | --- |
| A new keeper takes the peer that sent it the shelf for checked, and so sends no row back | 1,427 |
| Recent rows go unasked to a keeper that has none of their quarter of an hour | 1,407 |

We had aimed for a tenth, and got 4%. Both changes save only where keepers change. Behind a shared queue, twelve fleets now took 1,140 to 1,260 bytes, so that known issue is gone. In a steady fleet, the one large saving in sight is to send a row as its difference from the last version. That needs the old body at both ends, and was not built.
