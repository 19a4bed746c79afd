# Why could a CDN's history not be read?

**The problem.** Twelve agents took a CDN's traffic: 20,000 customers by five statuses, and 2,000 distributions. Ten minutes of latencies took 10 s to read, and eleven failed.
At the turn of the hour the fleet's CPU rose from 0.6 s an agent and epoch to all that four cores had, and stayed there. Every read of the next nine minutes failed, most of them saying that peers had not replied.

`lab/cdn` is that load. It checks each read against a ledger. All figures here are from a virtual EPYC on which other work ran, with the fleet on four cores, and are single runs unless a range is given.
To meet a turn at will, both programs were built with an overlay that adds some seconds to `time.Now`.

## Where the time went

A minute of latencies is a row of 1.7 MB from the tree, and six live rows of 0.6 MB. For a p99 of all routes, a keeper loaded all seven, added up 14,000 sketches, and threw six sevenths away.
The least that such a read needs is one sketch of 2 KB for each minute.

An hour was added up in one go, from 60 such minutes, by every node that held them: four for each process, and five for each region and for the history. That is about 90 sums where 20 differ.

## Reads

`BenchmarkABusyMinute` times a keeper's work for one minute, without the disk.

| A minute, in ms | From whole rows | With briefs |
| --- | --: | --: |
| Requests | 84 | 0.2 |
| By customer | 203 | 50 |
| Latency | 730 | 0.5 |
| By route | 524 | 44 |

Making the briefs of a minute's 14 rows takes about 0.8 s, once, in the whole fleet.

| Option | Verdict |
| --- | --- |
| Skip the live rows if the tree's row owes nothing | Wrong. A crash can lose writes that only an answer has, and a slice cannot see who is owed. Not built. |
| Skip them if the totals are equal | Wrong where each view lacks another node, and the nodes are alike. The test of briefs has that case. |
| Store each minute's best as a row | One more copy on five disks, and a second of CPU a minute on each. A total would still add up 2,000 sketches. Not built. |
| Cache coarse rows in the keeper's memory | The first reader of a month still loads a gigabyte. Not built. |
| **A brief before each large row, with a checksum of its series** | Chosen. It adds 2 KB to 1.7 MB. |

The checksum is the sum of each series' weight times the hash of its labels, so it adds up over epochs. If the tree's equals the live rows', the choice between them is known to take nothing from the answers.
A metric that has folded was always taken whole, so there the totals decide. In any other case the old work is done. A large fleet's answers nearly always lack a node, so its reads by a wide label will mostly take that way.

My first proof looked only at metrics that the live rows had shortened. Where those were small and the tree's row was not, a minute had 36,000 readings for 36,854.

### The ends of a window

They come from single epochs, whose holders sent every series. A holder now adds up those that the reader does not tell apart, and keeps the result for the next reader.
That is not done for one epoch's groups, since a group counts its nodes, and series that have been added up cannot tell.

The Grafana dashboard then took 8.4 s for an hour. Nearly all of it was PromQL looking inside the last ten minutes: 60 epochs, each decoded by holders for six kinds of read.
Holders could make briefs of every epoch in advance, for an estimated 3% of the fleet's CPU, read or not. Instead a long graph of a fleet with several stripes takes settled minutes as they are, like the fifty before them. That gave 3.2 s.

### Smaller causes

| Cause | Change |
| --- | --- |
| 2,000 sketches were merged through a heap, which was two fifths of a read by no label. | Pruned sketches share thresholds, so their rises are added in a hash table. |
| A metric that had folded its customers was not coarsened to them, so it folded again at each level. | The folded value is a group like any other. |
| Each minute's best was encoded, and decoded again to be added up. | One call does both. |
| Each series of a window had 6,000 bytes, so an hour of 2,000 routes passed 8 MB and folded to 999. | A metric's series share 3 MB. |
| A read held the node's one turn for heavy work until it ended, also once its reader had given up. That is how one slow read failed all later ones. | A turn lasts for one step, and an abandoned read ends at its next row. |

## Hours

| Design | CPU for each agent and epoch around the turn, where the mean is 0.6 to 0.7 s |
| --- | --- |
| In one go, on every keeper | 2.3 to 2.7 s, which was all there was, from the turn on. 14 minutes cost each agent over 40 s. |
| Subtotals of ten minutes, on the first keeper | Up to 2.9 s, for five epochs. All nodes took their steps at once. |
| **The same, with each source at a time of its own** | Up to 1.65 s, which is 1.9 times the mean of that run, on cores that other agents shared. |

I did not build a running sum that gains each minute. It would prune each sketch 60 times in a row, where the guard on errors only finds room when a count doubles. And one late row would undo all of it.

Subtotals are not rows of the protocol. No peer sees one, and it is used only while it weighs what its parts do, so losing one costs only time.

**What the pacing broke.** Random faults gave a region too few writes in 4 schedules of 60, and in none without pacing. A slice has no row of a minute in which it has no metric, but its hour weighs as much as all the minutes.
So an hour that still lacked a process could outweigh the minutes that had it. That had lasted seconds, and now lasted minutes. A region's young hour now stands for its minutes only if it weighs just as much. Then 200 schedules passed.

The simulator's rows are too small to have briefs or subtotals. With all thresholds lowered to nothing, 120 schedules of `settling-labels`, 60 of `settling-dated` and `TestDaysOfHistory` passed.

## One customer

A read of one customer looked at every series twice, waited for a turn to compile patterns that it did not have, and counted as a large answer. Series are sorted by their labels, so it now skips to those that can match.

Eight connections to one agent with 300,000 requests an epoch had 770 and 884 answers a second before, and 5,893 and 9,404 after, on shared cores. With only 1,000 customers the two builds could not be told apart.
In `BenchmarkOneCustomer` the selection takes 3 µs among 50 series, and 6 among 50,000.

## What is not met

[Performance](../docs/contributing/performance.md#a-cdns-history) has the figures.

- **A month's dashboard** is 720 hours for each of 14 queries. Two fifths of its CPU go into counting the nodes of each hour's 360 epochs again, since the fleet's hour is compared with the history's on every read. The stored month's hours owe nearly all their epochs, which overstates that.
- **A window that runs up to the present** has up to 18 single epochs, which holders must decode. On saturated cores that takes seconds.
- **By route,** every row's 2,000 sketches are still merged, so an hour takes 10 s or fails. One such read delays others by a step of about a second.
- **The busiest agent** used 4 to 8.7 s in each of eight epochs after the turn. That was not profiled. The host was overloaded, so the two views may have differed, which has the history add up all seven rows of each minute.
- **Ten minutes by region** lacked one to four epochs in all three runs, and said so. That was not traced.
- A third of the customers are exact, as before: a minute has over 50,000 series.
