# How does a CDN's counter stay exact?

**The problem.** On [the CDN's day](readable-history.md) ten minutes were exact for 6,811 of 20,000 customers, since a minute has over 50,000 series. Beside another team's counter with a URL label, 1,249 of 5,000 were.
All metrics of a kind shared one budget, and once any did not fit, a node kept only 5,000 series of the others.

Figures are single runs on a virtual EPYC that other work kept busy, with real agents on four cores.

## Who folds

Each metric is now judged by its own series, against 250,000 or 20,000. A second ceiling, of four full metrics, bounds memory. A row that passes its size sheds as one summary does, from the metrics that have folded already.
It had taken the same share from every slice.

| Option | Verdict |
| --- | --- |
| Fold a metric whose series never recur | A customer list that is written once looks the same. Not built. |
| Raise the limits only for named metrics | The default would still fail a CDN. Not built. |
| Prune 20,000 sketches into 8 MB | A row of them with 600 readings each took 15.7 MB. Messages now hold 32. A read's result of several rows stays within 8. |

All 20,000 customers and 2,000 routes are now exact in every window. Six agents with 249,746 series and 20,000 routes were killed twice and cut for 65 s, and every customer and route matched the ledger. So did 207,248 series across an upgrade from ac96335f, node by node.

### What a flood costs

Until it passes its limit, a flood is a lawful metric. `TestWindowsOverNewSeriesExhaustNothing` gives five agents 5,000 new series each second, and allows 128 MB. It had taken 94 to 108.

| Change | Peak, in runs that began at different times of the minute |
| --- | --- |
| Only the higher limits | 106 to 134 MB |
| A sum's labels are copied only if it has fewer series than its parts | 123 and 131, with the profiler on |
| The dictionary's map became a table of numbers, and its script varints | 115 and 121, likewise |
| Two lists are added with no table of links | 103 and 126 |
| A node's minute keeps fewer series if epochs are short | 98 and 106 |

I had expected the keepers' sums to be the cause. It was a node's own minute, which it encodes and sends again in every epoch: 2.5 MB a second to each keeper. Sending that less often would leave confirmed writes on one disk for longer, so the limit shrinks with the epoch instead.

A count of series also misjudges the work. One write of 100,000 series with 16 labels no longer folded, and its stripe missed an epoch of 1 s, with a small metric in it. So a node keeps 150,000 labels for each second of an epoch. With 250,000 the stripe still missed one run in twelve, on two cores.

## Metrics that never fold

The mark travels with the metric, in the log and in every sum, so keepers need no setting. The hard part is to know when to refuse.

| Who says that it is full | Verdict |
| --- | --- |
| The stripe's root, from one epoch | 20,000 new series in each epoch never fill an epoch, and make an hour of seven million. |
| The history's keeper, from its sums | A day is added up only at its end. |
| A set of the series, in the headline | 6 KB for each metric in every part. |
| **A sample of the series, in the headline** | Chosen. One series in 1,250 takes 8 bytes, so a full metric takes 2 KB and a small one nothing. |

Nodes pass on all the samples that they know, so a restart or a cut loses none. Each has the day of its last write, and lasts through the next. With only one day, a flood at midnight would have pushed out the customers who had not yet come.

A node cannot tell a new series from one that another node has had. So it reads them from the history, once it is full and meets one that it does not know.
Four agents were given 80,000 new series an epoch, with a kill and a cut. They kept 655,000, with the ledger's total, and refused no write of the 3,000 customers. Reading that many took 20 s on crowded cores, and the busiest agent 304 MB.

An allowance for each node would bound what is taken before the next total. But 10,000 nodes that start with 2,000 series each would then be refused.

### Before the history has been read

At first a node took only its share of the limit unchecked. A flood used that up, and on busy hosts the node then refused confirmed series with 400, for 6 to 100 s. A fleet that restarted as a whole forgot that it was full.

To a node that has not read the history, a series that a peer confirmed a second ago looks the same as a new one. It must take both, or refuse both.

| Option | Verdict |
| --- | --- |
| Keep every node's list current | Not built. Every node of a healthy fleet would read two days by series, again and again. |
| Answer 503 until the list has come | Not built. StatsD and scrapes cannot retry, and a log's other metrics would wait. |
| Take everything until then | The flood makes the read slower, and a cut makes it endless. The metric would fold. |
| **Take everything, until the fleet has three times what is full** | Chosen. The samples are the lowest hashes, so the last one gives the count at any size. That bound is the fleet's, so it holds for a flood on one node too. |

A node now begins its read when it hears that the metric is full, and reports `metric_full` once it refuses. Until two reads agree, other nodes may still be taking series, so HTTP gets 503.

Four agents on four cores had 20,000 customers and a flood of 40,000 new series a second, and all were killed after 63 s. These are single runs.

| Build | Flood's series taken after the crash | Customers' writes refused |
| --- | --: | --: |
| bf50cd41 | Some 650,000 | 0 |
| With the samples saved | Some 400,000 | 95, with 503 |
| **With the list saved too** | 0 | 0 |

Saving only the samples was not enough: the list came some 20 s after the restart, and the flood reached the bound meanwhile. Every total matched the ledger. These cores were too quick to show the old refusals, which a test with reads that never end does.

**Left.** A node on an empty disk still takes series unchecked, and a peer whose list has long been still learns of them only at its next read.

## Shards by series: not built

The aim was for readers of 10,000 nodes to have 250,000 series within 3 s, with no node sending over 2 MB. A metric still travels in one stripe, so all its series count the same nodes.

These are of the real day with `--billed`, `--cost 100us --batch` and two epochs. Every figure was right. The simulator charges nothing for adding up, which flatters them.

| Nodes; series | Readers have them, p99 | Headline first, p99 | Busiest node; its settlement |
| --- | --: | --: | --- |
| 300; 250,000, folded as before | 5.0 s | 0.82 s | 3.5 MB; 2.5 |
| 300; 250,000 | 4.3 s | 0.96 s | 4.0 MB; 2.4 |
| 200; a million, in four counters | 11.2 s | 1.86 s | 6.1 MB; 2.0 |
| 2,000; 250,000, with no limit on a region | 8.3 s | 2.67 s | 9.3 MB; 3.4 |
| The same, with that limit | 8.5 s | 2.67 s | 9.3 MB; 3.4 |
| 400; 20,000 routes, with the old limits | 5.1 s | 1.19 s | 2.7 MB; 6.8 |
| The same, which still folds in the live answer | 4.9 s | 2.87 s | 4.9 MB; 7.2 |

10,000 nodes had simulated 30 s when their five minutes ran out. At 2,000 the root's link overflowed, and delayed the headline. So a region now sends at most its share of eight full metrics, and never less than the old limit. That bounds larger fleets, but gains nothing at 2,000. Wide metrics can delay the headline more than they did.

**Closing the stripes later does not give the headline its time back.** On four seeds of 400 nodes with 20,000 routes, the mean epoch's p99 was 1.46 s, against 0.53 with no routes. It was 1.50 s if four or more stripes closed 300 ms after the headline, and 1.59 with 700 ms. The cause is not traced.

I worked out two ways to shard, and neither reaches the aim.

- **Lanes by the hash of the labels.** That divides what a root takes in. But a region's head carries every lane, and each lane costs every node 5 to 7 KB. A node that dies between two lanes parts them, which at 10,000 nodes would be most epochs, and a customer's statuses would then count different nodes.
- **Hidden metrics, one for each shard.** Nothing in the protocol changes, and rows are split too. But the history takes each series from the larger of two views, and a replayed log could place it in another shard than the live answer did. It would count twice.

Under either, a minute's row of 2 MB still goes to five keepers. The better next step is to add regions up at gateways, as zones do: that bounds what any node takes in, and keeps one roll.

## What it costs

| Twelve agents, each | CPU | Sent | Written to disk | Peak memory |
| --- | --: | --: | --: | --: |
| 100,000 series and 2,000 routes | 6.2% | 153 KB/s | 630 KB/s | 91 MB |
| 250,000 and 20,000 | 14.4% | 291 KB/s | 884 KB/s | 113 MB |

Rows are 70% of the traffic, mostly a node's minute so far. The profile is flat: collecting garbage takes a fifth, taking writes a sixth, and the node's own row an eighth. Halving any of them needs keepers that add an epoch to a row.

With 20,000 routes, three settled minutes by route took 4.8 s. Every read by route up to the present failed after 15 s, and so did later reads of all kinds while those crowded the four cores.
A window merged all its sketches again for each epoch. In batches of four, 16 epochs take 1.9 s of CPU and not 5.7.
