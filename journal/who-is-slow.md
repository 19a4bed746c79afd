# Who is slow

Folding kept the heaviest values of a label. So a customer that was 900 ms slower, and about 900th by traffic, was hidden, and `sort=p99` listed the innocent.
No node could be named for a distribution or a window. [The manual](../docs/http-api.md#who-is-slow) has what was built.

## Which values to keep

`go run -C lab/study ./tails` folds 64 nodes of 10,000 requests, from a million customers by Zipf's law, to 300 values at each of three levels. Half the room goes by weight, and half by the rule.
Forty customers that rank from 300 to 3,000 are slow. Each cell is how many of them are listed, and how much of their readings in the tail is known.

| Rule | 900 ms slower | 45 ms slower | As p99 halves | As p99 triples | 100 ms, beside 8 slow nodes |
| --- | --- | --- | --- | --- | --- |
| Weight alone, as before | 0 | 0 | 0 | 0 | 0 |
| The value's own p99 | 40, 100% | 16, 44% | 12, 29% | 15, 37% | 38, 98% |
| Readings over the fleet's last p99 | 40, 97% | 39, 91% | 2, 1% | 1, 2% | 40, 83% |
| Readings over the fold's own p99 | 40, 97% | 39, 88% | 35, 86% | 37, 87% | 40, 97% |
| Its largest share of any tail | 40, 100% | 18, 57% | 17, 61% | 18, 58% | 38, 98% |
| **That, with each tail padded by 1% of the readings** | 40, 100% | 40, 94% | 40, 94% | 40, 94% | 40, 100% |

The fleet's last p99 was the plan, since every node has it. It fails in the one epoch that matters, when the p99 moves. A node that reads no stripe does not have it either, nor does a replay of the log.

"Any tail" needs no line, and I shipped it on the argument alone, before the study. That was a wrong guess: the r-th highest reading has 1/r of a tail by itself, so lone outliers took the room.
Padding is one term, and doubles what is found. 0.3% found 32 to 40, and 3% as many as 1%. At most k·ln 101 values have over 1/k of a padded tail, which gives the manual's "20 in k".

## The bound

Each fold keeps a staircase for the label: the most readings above each value that any one of its values has lost. Staircases add in a merge, so the bound holds for any order, any window and any quantile.
An answer reads `unlisted_at_most` from it. On 12 nodes with 180,000 requests from a million customers it is 0.11% of the tail.

The staircase also gave the slow customer its p99. A node that never saw the customer must still allow that it folded a reading or two of it, and with a dozen known readings that took the value away.
But those would lie below 100 ms, and so cannot move a p99 of 950.

That made it needless for totals to name the values worth keeping. They would make a listed value's count exact from the next epoch, which it still is not. They would cost a list to every node in every epoch, and were not built.

Keeping slow readings biases a group's known readings upwards. So `sort=p99` puts a group last if under 1% of its readings may be known.

A write to a distribution that folds took 2.6 µs with room for 200 series, and takes 5.4 µs with room for 1,000. Its node's summary grew from 19 to 54 KB (`BenchmarkADistributionThatFolds`, on a busy machine).
A metric that fits stays exact up to 4,000 series. One that folds gets less, since every node and merge then fills the room.

## Nodes

A hidden label would have taken each node's whole sketch up the tree. A list in the fleet's total would go to every node: five names are about 5% of an ordinary day's bytes. Both were dropped on paper.
Regions' summaries already named a gauge's five highest nodes, for whoever reads the breakdown. That list became the ranking, with ten thresholds a node and the same staircase for the rest.

The highest p99 is not enough. With 100 readings a node's p99 is nearly its maximum, so a node that is always 30 ms slower hides among 200,000. The highest medians catch it.
In `BenchmarkTheSlowestNodesOfAFullFleet` it comes second, after one that is 900 ms slower, and no unnamed node can have over 0.01% of the tail. A region's summary then has 1.7 KB.

Across nodes the staircase is the higher of the parts', and across time their sum. Settlement's sums could not tell the two apart, so `AddClusters` says that rows share no node.

Settlement's bytes for each node and epoch, on the ordinary day:

| | 10 nodes | 100 nodes |
| --- | --: | --: |
| Before | 1,265 | 973 |
| With rankings | 1,331 | 1,063 |
| A node's readings as places among the metric's, and slices' heads shared | 1,216 | 955 |

The heads were also shared by another change at the same time, which spent the saving. Against that one, 100 nodes went from 0.96 to 1.00 KB, and the live path stayed at 4.08 KB: 1% more in all.
The busiest of 1,000 nodes sent 51.9 KB, and 48.7 once a gauge's nodes shared its sketch's budget. With a distribution too, the live path went from 7.18 to 7.78 KB, settlement from 2.58 to 2.72, and its busiest node from 57 to 81.

At the headline's size limit the rankings pushed metrics out, so they now go first.

## In nginx's logs

`go test ./internal/cli/endtoend -run NONE -bench WhoIsSlow -benchtime 1x` has six nginx servers log 1.2 million requests. One distribution has both labels, with 1.08 million customers and 1.2 million URLs. In two runs each came first:

| Planted | Query | Found |
| --- | --- | --- |
| A customer with 120 requests, 900 ms slower | `by=customer&sort=p99` | 114 and 117 of them, and at most 232 and 239. No unlisted customer has over 1.1% of the tail. |
| A server that is 40 ms slower | `by=node&sort=tail` | Its exact count, and 53% to 100% of the tail |
| A URL with 2,400 requests | `by=url` | Exactly 2,400 |

The node's share is wide because the fleet's p99 falls between two of its ten thresholds.
