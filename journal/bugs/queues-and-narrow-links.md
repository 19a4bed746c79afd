# Shared queues and narrow links

**Found by** the simulator. Both are still open, and each has a test in `lab/faults/unconverged_test.go` that is expected to fail.

## A deep queue

**How it shows.** When 200 nodes share a network that carries 4,500 datagrams a second, 10 of 30 fleets ended an epoch short, nearly always one of the first two after their cold start.

**Cause.** A fleet's start alone fills that network. A queue that stays full looks like a steady slow link, so the nodes' memory of it fades. At the next close they retry too early, the queue grows to 2 s, and nodes that hear no answer search: 260 probes each in one traced epoch.

| Tried, on 80 nodes and 1,800 datagrams a second | KB a node and epoch in 16 fleets: median, and most |
| --- | --: |
| Nothing | 10, 18 |
| A retry always waits for the link's timeout | 9, 16 |
| It waits twice the measured queueing more | 9, 19 |
| **Its gap doubles while nobody at all answers** | 8, 11 |

The last was kept, but not for what goes up once the node has the fleet's total, since it delayed a latecomer's failover past its target. The figures are from before that. It makes a collapse rarer where the fleet has settled. With 200 nodes at 4,500, 6 of 20 fleets still fail, against 7 of the same 20 before.

**Why a slower search is no cure.** A node that hears nothing after a close may be behind a full queue, or a spoke of a star with one working link among about 100. It has received the same bytes, which are none.
The spoke must try them all before the last call, and more than once at 10% loss. Even one pass by each of 200 nodes in those 5 s is 4,000 datagrams a second, before any reply. That does not rule out a cure which keeps the queue from filling in the first place.

**A test that passed by its draw.** `TestASharedQueueLeavesNobodyOut` demanded whole epochs of three fleets at 4,500. It failed in 2 of 6 draws both before and after a change to settlement, and in its own draw after it.

| Tried, on those three fleets with eight draws each | Fleets with a short epoch, of 24 |
| --- | --: |
| Nothing | 3, and 2 on a later commit |
| No settlement at all | 2 |
| Rows do not leave with the first total while replies queue | 1 |
| Messages that leave together count as one try | 3 |

The last came from tracing one collapse. After a revised epoch, each offer shares its datagram with that epoch's state. That counts as two tries, so a parent is doubted twice as soon, and everyone probes.
Without that, later epochs were calmer and the second after the start was worse. None of these differences is more than chance, so we kept none.

**What lit the storms.** Over 60 fleets at 4,500, e10c37fd had no short epoch and 32a7198a had 5, though their mean traffic was alike: 56 and 51 datagrams a node in the last four epochs. That may have been a regression. We did not bisect it, since each step would have needed hundreds of fleets, and both had the same storms. Logs of every datagram showed three causes.

| Cause | Fix |
| --- | --- |
| An offer and the last epoch's state, each sent twice, made four tries in 10 ms. Most nodes then probed the next in line: 600 probes in the first 0.1 s. | Until it has the fleet's total, a node looks ahead only once an answer could have come. |
| A new fleet greets its contacts abroad with up to 3,000 datagrams a second, and went on through a close. | Those greetings wait while the latest reply was late. |
| A queue is believed only when two peers' replies are late, and holds the second back. Meanwhile nodes widened their probes and searched 40 to 120 links each, often for the epoch before. | One late reply since the close slows the widening, and for 2 s the search. |

| On 32 fleets at 4,500 | Fleets with a short epoch | Later epochs with over 100 datagrams a node, of 128 |
| --- | --: | --: |
| Nothing | 4 | 26 |
| Only a later start of the search, not kept | 2 | 23 |
| Only the first fix | 4 | 9 |
| The first two, and the slower search | 2 | 9 |
| All three | 0 | 3 |

The first fix alone brought the greetings forward, onto a close. It also cost a latecomer its target when the roots had died, in 6 draws of 6, so it now ends with the first total. The table is from before that. Afterwards none of 24 other fleets was short.
At 6,000 datagrams a second, 11 of 12 fleets send about 6 KB a node and epoch. One had a storm, and sent 14 KB.
`TestASharedQueueLeavesNobodyOut` again demands whole epochs. Storms are rarer, and not gone.

We suspected these fixes of [costing the starved day](the-starved-days-spike.md) some epochs, wrongly.

## Narrow links

**How it shows.** With 448 metrics on links of 2 Mbit/s, a node has no answer in some epoch in half of the fleets or more. It is most often the root of the stripe that the distributions travel in.

**Cause.** Regions' parts are added up only on the root, which keeps them for the breakdown. So with 29 regions a stripe's root takes in 28 parts of about 57 KB. That is 7 s of its link at 10% loss, and the headline's total has to get through the same queue.
With twice the metrics that alone takes 14 s, past the freeze, so no timing could help. Only adding regions up on the way would, and their shares would then have to be kept elsewhere.

**What failed.** Stripes that wait for the headline's total on narrow links, until the last call at most, broke 5 of 6 fleets against 3. We did not try having the stripe's root slow its senders.
