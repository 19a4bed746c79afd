# Congestive collapse

## The problem

The simulator charges nothing for CPU or bandwidth, and showed a protocol that met its targets. On 1,000 processes it collapsed and stayed
collapsed whenever the host ran short of CPU: with 80 metrics, with 1 s epochs, and once after a heal on a quiet host. Nodes sent
0.6 to 2 MB an epoch instead of 8 KB, and answers omitted hundreds of live nodes. No figure was wrong.

We had seen runaway epochs on processes earlier and put them down to a resend loop that we had just fixed. That was a wrong guess, and cost half an hour.

The cause was that slow looks like dead. Timeouts were measured before the close, when the network is calm. At the close a queue builds, every part is
resent, carriers are given up, stand-ins and relays are recruited, proof comes late so nodes force revisions, and all of that lengthens the queue.

## A model

`peerstat-lab bench --day loss --nodes 1000 --epochs 5 --seed 1 --capacity C` sends all datagrams through one queue that carries C a second and
drops after 2 s. A healthy fleet needs about 3,500 a second on average, much of it within 0.3 s. Cells give the last epoch: nodes counted, wait at p99, mean KB.

| version | C = 40,000 | C = 15,000 |
| --- | --- | --- |
| no control | 11, infinite, 106 | 4, infinite, 55 |
| timeouts and waits stretch with the median extra delay of 7 replies; a budget for overdue peers; ledgers rate-limited | 1,000, 3.6 s, 37 | no answer, 25 |
| the median of 3 peers, and its peak remembered for 20 s | 1,000, 0.9 s, 7.5 | 1,000, 3.0 s, 12 |
| delay judged against each peer's usual round trip, not its region's quickest | 1,000, 1.0 s, 8.5 | 998, infinite, 30 |
| the same, capped by the region's calm worst | 1,000, 0.8 s, 7.4 | 1,000, 4.5 s, 20 |
| **and the remembered peak capped at 0.5 s (shipped)** | 1,000, 0.9 s, 8.2 | 1,000, 8.0 s, 43 |

Without control a third of the bytes were ledgers: totals differed, so digests differed, and every enlistment started an exchange.

Remembering the peak was the step that mattered. A leaf gets three replies at the close, too few to adapt within an epoch, but the next close looks like the last.

The third row is the best under overload and we did not ship it, for two reasons. A region that spans the world looked
permanently congested (a wait of 3.0 s instead of 1.3 s on the bad day). And after a few seconds of a very slow link, waits stayed
stretched past the deadline: 8 of 10,000 random schedules failed, most of them so. Promises under ordinary faults
matter more than grace under overload.

## Long messages

With 80 metrics a total is about 25 KB, yet at 10% loss nodes sent 95 KB of totals each. Nothing above the link knew that a message was half there. So carriers gave up on parts and revised later, and a node that got a hint pulled a second
copy of a total that it was already receiving. The link now says what is arriving. On the bad day, with `--gauges 16 --counters 64 --epochs 8` and seeds 11 to 38:

| version | wait of the median run | runs over 1.5 s | mean KB |
| --- | --: | --: | --: |
| before | 1.07 s | 2 | about 140 |
| no second pull only | 1.08 s | 1 | about 122 |
| also wait for parts, for three timeouts after the last fragment | 1.19 s | 9 | about 88 |
| the same, but not at the roots | 1.08 s | 2 | about 120 |
| **for one timeout, everywhere (shipped)** | 1.07 s | 1 | about 91 |

Three timeouts cost a second whenever a far sender was cut off halfway. With this, 80 metrics at C = 30,000 settle, in 6 s. And once the budget for silent peers followed the present delay instead of the remembered peak,
C = 15,000 took 4 to 6 s at the slowest 1%, where one epoch had had no answer (one seed).

## What is left

At C = 8,000 the fleet does not settle. Its traffic stays within a few times the normal, and it says `not converged` or
gives answers that are right but short. Totals are not paced, and they are most of the bytes then.
