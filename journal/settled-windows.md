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

- **A minute that has just ended, and counted every node, with no start or stop.** Nothing is due for it. That holds for one minute: with two, it hid the writes of a node that nobody had expected. A calm window is then final at its deadline, as it was before, and a short one asks no keeper.
- **A minute for which its own answers count more than the keepers do.** A side that is cut off chooses new keepers, which have nothing at first. The same holds in the hour after an upgrade. This costs a first read, of counts alone.
  At first one more node-epoch was enough. But after a lost disk the keepers can count fewer and still have writes that no answer has, and the labelled figures behind old answers may be gone. Random schedules found both.
  So after a minute the answers must count a tenth more, and the keepers are asked after all if their figures cannot be fetched.
- **Everything, if no keeper answers.**

## When a window is final

Strictly, never within seven days: a node that nobody expected may deliver, or a write may name an old time. But programs act on `final` windows, and would wait for a week.
So a window is final once no node that it expects owes anything, and the manual lists the exceptions.

The first random schedules showed that nothing would ever be final after a deploy. A node that stops cleanly is expected for five more epochs, and never delivers them. Rows now say how many of the expected nodes have stopped.
Taking off both those and the nodes that sat the epoch out was wrong: a node that restarts is in both, and so paid a crashed node's debt. Only the larger count is taken off now, which errs towards owing.
That left a stop that no majority saw, such as one of the whole fleet, owed for ever. So a node that comes back says for which epochs it rested, and that counts only beyond the nodes that the fleet knew to have departed.
More surpluses turned up after that, and [names replaced the counts](owed-by-name.md).

A cut of three hours showed the larger hole. After 20 minutes the node was no longer expected, so every later minute was final, and then grew.
To mark the fall in the expected count would need runs of debt carried through every sum. But the debt itself is already there, and is paid only by the node's return. So whole minutes stay open while the eight days before them are owed 15 minutes of one node.
In a fleet that loses disks every week they are therefore final only after eight days, which is the truth. Windows up to the present keep the quicker rule, since programs act on them.
The 15 minutes have since given way to [a mark](owed-by-name.md#a-node-that-has-aged-out).

## A month

`BenchmarkAMonth` reads 30 days of 10,000 counter series and 500 distribution series, grouped by route, from one agent's disk. Its rows are days, with hours at both ends. A read takes 0.42 s on three cores of a Xeon, as the mean of ten.
Writing it found that no day could be read with epochs of a second: a day's row went through the sum that is only for minutes and hours. The simulated month had epochs of a minute.

## Quantiles

Readings went through four levels of the tree and then three of time, with a pruning at each. The stated rank error was 0.38% at p50 and 0.06% at p99.

## Random schedules

`peerstat-lab fuzz --mode settling --schedules 3000 --seed 100000` ran on 5ebde13, and checked 152,274 windows. None had a write twice, and none that was short passed for whole. 17 schedules failed:

| Schedules | What failed | On 0da6e65 |
| --: | --- | --- |
| 7 | Some read still lacked writes two minutes after the last fault, and said so | Seeds 100021, 100573 and 101611 still fail. In the first, most of the fleet stops within seconds and returns on empty disks. |
| 4 | Figures were right, but up to 5 node-epochs stayed owed in the three that were looked into | Not run again |
| 6 | The run gave no report. The three that were printed did not end within three minutes. Those that were looked into have 30% or 60% loss on all links, and in a like one the live answer's retries were nearly all the traffic. | Not run again |
