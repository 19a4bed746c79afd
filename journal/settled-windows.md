# Windows from the settled view

A window used to be its epochs' live answers added up, so what missed a deadline was missing for ever. Now its whole minutes come from rows that the processes send up a second tree.
Adding up the figures was the easy part. The hard part is that a short window must not pass for whole, though rows come late, in any order, and in 16 slices.

## Counting nodes

A window gives the counts of its worst epoch. The design had rows count only node-epochs, which cannot give that.
Adding each process's own worst epoch does not either: a process that ran for half of a minute has 0, and so has any node that reports a counter only now and then.

So a minute's row has a count for each epoch, for the nodes and for each metric. It is encoded as runs, and a metric that every node reports takes one byte. A process's minute with a gauge and a counter is under 130 bytes.
For an hour that would be 360 counts for each sparse metric, so an hour on its way up the tree has only bounds for its metrics. Where the tree meets the live answers the counts are reduced to the worst epoch's, and from there rows add up only over time.

## Choosing between the views

Each metric is taken whole from the view that has more of it. The first plan also took each epoch's higher count of nodes. That is wrong: if one view lacks a node in the first epoch and the other in the second, the counts are whole and both figures are short.
The counts therefore all come from the view that owes less.

Each process also says how many nodes it expected. Otherwise a minute whose live rows are lost would expect just the nodes that it has.

## Slices that are not sent

| Option | Cost |
| --- | --- |
| Send all 16 slices, empty ones too | Estimated at 620 bytes a node and epoch for 1,000 nodes in 40 regions, of the 1 KB that settlement may add |
| Slice only from the region up | One node would add up all of a region's series |
| Send the fleet's counts to each slice's keepers | Another kind of row, and a slice with no rows at all still says nothing |
| **Slice 0 says how much went into each other slice** | A few bytes a row, and every read takes slice 0 too |

A reader compares what slice 0 says was sent with what a slice holds. Both add up over nodes and time, so one subtraction serves a month.

## Which minutes the node reads for itself

- **A minute of the last two that counted every node, with no start or stop.** Nothing can be added to it. A calm window is then final at its deadline, as it was before, and a short one asks no keeper.
- **A minute for which its own answers count more than the keepers do.** A side that is cut off chooses new keepers, which have nothing at first. The same holds in the hour after an upgrade. This costs a first read, of counts alone.
- **Everything, if no keeper answers.**

## When a window is final

Strictly, never within seven days: a node that nobody expected may deliver, or a write may name an old time. But programs act on `final` windows, and would wait for a week.
So a window is final once no node that it expects owes anything, and the manual lists those two cases.

The first random schedules showed that nothing would ever be final after a deploy. A node that stops cleanly is expected for five more epochs, and never delivers them. Rows now say how many of the expected nodes have stopped.

## Quantiles

Readings went through four levels of the tree and then three of time, with a pruning at each. The stated rank error was 0.38% at p50 and 0.06% at p99.
