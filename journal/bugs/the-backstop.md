# The backstop

**Found by** the review of 78fb152.

All figures are simulated, unless they say otherwise.

## How it showed

Seven nodes in a line ended on 5 of 7, and stars, slow chains and gateways left living nodes out. Every way around a break waited for a sign of one.
On 48767d1, 17 of 700 lines in a random order still ended short or split.

## Causes

We traced failing schedules message by message. For tuning we used shaped and mixed schedules of up to 90 nodes, most with slow links, which fail far more often than the average.

| Cause | Fix |
| --- | --- |
| A node with a majority's total and its place in it never looks for a heavier one. | From 2 s it shows its rank over one link after another, until its total has every node. |
| A gateway whose links have just turned slow takes them for a queue. It was shown the fleet's total at 2.4 s, and followed at 5.5 s or never. | Replies that are steadily late no longer count as strain in an overdue round. A node on a smaller side may make one bridge even before it can tell. |
| The peer that brought the total is cut off, and pending nodes have no other way. | They go to any peer with the same total. |
| A minority's maker got a parent that led back to it, and held ten pending nodes to the end. | A node that can make a heavier total does so after 2 to 3 s. |
| A node offered latecomers only to its best parent, which had made it a bridge. | It then offers them to both. |
| A region in a slow chain made both its bridges to one neighbour. | They go to different regions. |
| A root spent all that it may send unheard on children behind a break, and left the hub's polls unanswered. | A datagram that is heard pays for a message on its sender's channel. |
| A node behind a slow link was taken for a latecomer. | It has two round trips after the last call, and not one. |

## What failed

**Making a bridge of any peer that says it has a way to the maker.** That mended all 700 lines, but a new root took its own child for such a peer, stopped being the root, and never counted afresh.
`TestScriptedFailures` caught it. A detour only gets parts.

**Ignoring slow replies in every overdue round.** Behind one shared queue (`bench --day loss --nodes 200 --epochs 6 --capacity 6000`) that fed the queue.

| An overdue round ignores slow replies | Runs with an epoch that is not whole | Worst mean, KB a node |
| --- | --: | --: |
| Never, as before | 0 of 40 | 19 |
| Always | 3 of 12 | 72 |
| If the node has a total | 3 of 12 | 59 |
| If their median is steady, or the node has been on a smaller side | 5 of 40 | 81 |
| **If they are steady themselves, and one bridge from a smaller side** | 2 of 40 | 33 |

The median of the last three replies stays the same while others come and go, and so looked steady in a queue.
In both runs that still fail, dozens of nodes have made totals before the round is overdue. With `--capacity 4500`, 57 of 60 epochs are whole, against 58 before.

**Shortening an overdue round's waits.** Heads then made 47 totals in one epoch behind that queue.

## Cost

[The last section](#its-cost-on-the-standard-days) has the days. A fleet that lacks a node sends one more small datagram a second from each node, and up to five while it lacks one in twenty.
Heavy loss cost far more. At 60%, each of 150 nodes sent 470 KB in the first lossy epoch, against 166 KB at 78fb152, until [silence took more tries](silence-under-heavy-loss.md).
The flag `detour` is new. Agents of 78fb152 ignore it.

## Tests

`TestSevenNodesInALineOfAnyOrderAreAllCounted`, and two cases in `TestScriptedFailures`, which `TestEachRuleIsNeeded` shows to fail without their rules.
The backstop now meets the case by which that test showed search to be needed. So search has a case of its own, which demands a first answer within 2.5 s.

## What was left

[Relays](relays-along-slow-links.md) and [other ways in](pending-nodes-with-no-way-in.md) have since mended several of these.

On real agents the line of seven was whole in 30 of 30 trials, and the star with series in two runs of two. A chain of seven regions whose links all turn 590 ms slower failed in 1 of 14 epochs:
some nodes ended on 39 of 42, and others fell from 39 to 32. We could not make the simulator do that in 45 fleets built alike, and have not traced it.

[The checker's entry](../checker.md#how-often-fresh-schedules-broke-promise-3) has the rates on fresh schedules. In one of them a star cut the root off with a total that lacked one node, and it did not find its one link among 39 at one try a second.
We did not have every pass try the seeds first, since each node of a large fleet would then call them in every epoch.

We mended nothing that is special to 1 s epochs or narrow links. The first leave [too little time](../../docs/limits.md#where-answers-come-late) for a failure across the world. For the second we have no such argument: a leaner tree might do.
`unconverged_test.go` in `lab/faults` has a test for each.

Four schedules that failed at 78fb152 still do. In mixed 811437 a node with a corrected clock waits for a majority. In mixed 812911 with series a whole stripe is given up just after its links turn slow.
In shapes 1000672 a tail of five slow links is too late. In mixed 159, with 600 series and real stripes, a reader behind a slow gateway gets no figures in time. We made no attempt on these.

At 4808bcf one case of `TestSeriesAreWholeAtThePromisedDelay` failed on 60 nodes, with every link 600 ms slower, eight stripes and three paused nodes. Every node held every lane's whole total by the deadline, the reader by 8.9 s, but it could not fetch the figures in time.
We did not trace the fetch. The case passed again at 1364647 with no fix aimed at it, so its margin is thin.

## Its cost on the standard days

These are at 1,000 nodes, with 8 epochs and seeds 88201 and 88202. The starved day has seeds 88101 to 88105.

| Day | KB a node at `78fb152` | At `4808bcf` | Datagrams at `78fb152` | At `4808bcf` | Whole epochs, at both |
| --- | --: | --: | --: | --: | --: |
| `ordinary` | 2.3 | 2.3 | 10 | 10 | 16 of 16 |
| `real` | 6.7 | 8.8 | 42 | 64 | 16 of 16 |
| `labelled` | 65 | 68 | 135 | 168 | 16 of 16 |
| `starved` | | | 21 | 20 | 35 of 40 |
| `starved --series-per-node 100` | | | 34 | 34 | 35 of 40 |

At `b581aea`, on seeds 97701 to 97705, the starved day had 35 of 40 whole epochs in about 22 datagrams, and with series 35 of 40 in 38. On those seeds `78fb152` had 35 of 40 in 20, and 35 of 40 in 33.
