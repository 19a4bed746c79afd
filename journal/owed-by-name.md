# How does a window know that no node is missing?

## The problem

`owed` was the nodes that an epoch expected, less those whose rows had come, less those that had stopped. Each count was right by itself, but they were of different sets of nodes.

- **A surplus hid a debt.** A node that had been forgotten came back, and said that it had nothing for its absence. That paid for another node, which was cut off. The window lacked 12 of its writes, and said `final`.
- **An overlap left a debt.** A node that restarts is both stopped and sitting out, so only the larger count was taken off. An epoch with one stop and another node's start was then owed for eight days. So were some after a power cut, and after `peerstat leave`.

Three corrections had been added, one for each way that a surplus had been found, and the simulator's checker excused every schedule that had both a stop and a crash. The cure had to use names, and no row may grow with the fleet.

## Options

Only the last was built. The others were dropped on the cases given, which were argued and not run.

| Option | Where it fails |
| --- | --- |
| A node accounts only for epochs that expected it | It cannot find out. Its return overwrites its tombstone, tombstones last an hour, and a large region's count is not a set of names at all. |
| A hash of the expected names beside their count | It shows that the sets differ, but a harmless surplus then keeps a window open as a debt does. |
| Peers write a debt under each missing name, which the lowest shelf cancels | A region that is cut off has no peer to write its debts. Its keepers abroad would write 40,000 rows a minute. A count must still say whether all the debts have come. |
| Each keeper carries a child's last row forward as a debt | A sum would depend on earlier minutes, so weights no longer order copies. A new keeper, as on each side of a cut, knows of no debts. |
| Starts and ends of processes as a running sum of hashes | One lost disk leaves it unbalanced in every later minute. |
| **Each row covers a range of ids** | |

## The rule

A node's row for an epoch covers its own id, and the ids between it and its neighbours in the roster. The first and last nodes of a region cover up to the next region. **An epoch is owed nothing once all ids are covered.**

Covers add up as sets, so to cover an id twice does no harm, and nobody but a node itself covers the id of a node that its neighbours know. The tree is ordered by id, so ranges join on the way up, and a whole row has one.
A row keeps at most 16, which errs towards owing. Both neighbours cover the space between them, so one that has missed a stop leaves no debt.

A node covers the space around it only while it has a majority's names. After a cut or a restart it makes up for the epochs between, with rows that have no figures. It does the same when it learns late that a neighbour had stopped, or that an operator has forgotten one.
That is why `peerstat forget` now clears a node's past debts. A name that has aged out has no neighbours, so the node that takes the order covers its id.

The counts remain for two things. They say about how many node-epochs an uncovered epoch lacks. And they are a floor for nodes whose names no neighbour has yet: those that a live answer counted, and those of `--expect`.

## A node that has aged out

After 20 minutes a silent node has no neighbours, and may still be taking writes. Later windows first stayed open while the eight days before them were owed 90 node-epochs. But small debts that nobody can pay add up: an upgrade of 21 real agents left no window final.
Rows now mark the three epochs after a node has aged out, in which it is still a neighbour. Later windows are open only while such an epoch is owed.

## What it replaced

The count of departed nodes in every row, the second kind of absence for clean stops, the log's note of a leave, and the limit of an hour on an absence. The checker's excuse went too.

## Wrong guesses

- *The rebuilt page of a crashed process and the neighbours' covers are enough.* The first node of a region has no neighbour on one side. It showed in 1 of 300 schedules, with a restart inside one epoch.
- *The ids above the last region need only one neighbour.* That one was down when the region stopped, and a large fleet keeps no dates of other regions' nodes. The first and last regions are now neighbours. If both of a region's neighbours are away, it can still stay owed.
- *After a long absence the roster says who was there.* A neighbour that went at the same time has aged out by then, and its tombstone has expired. So a node saves its last cover, and a neighbour of which no entry is left still bounds it.
- *A region's neighbours cover the time before its start.* In a fleet of over 64, one that started just after the first close left the fleet's first minute owed for ever. A new node now covers its own id for the half minute before its start.
