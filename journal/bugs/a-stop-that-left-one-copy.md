# A stop's rows kept one copy

**How it showed.** Twelve real `--ephemeral` agents ran in two regions, at 10% loss on crowded cores. Three of one region stopped cleanly, and 5 to 32 s later a fourth vanished.
In 3 fleets of 3, some stopped node's last writes were then in no row, and its minute waited for it for good.

**Two causes.** A stop may end once one peer has its rows. That peer then held them back, by two rules that both assume another copy.

1. A stand-in for a keeper got no row older than ten minutes for 45 s, since the keeper may only be restarting. A dated write's row is old from the start. And if two keepers go together, the third has the only copy of every row.
2. A strained node sent the open minute's rows only if they were its own. Those of a stopped peer waited for the minute's end.

**The fix.** A process's row that no other node is known to have does not wait. It goes to a stand-in at once if every tie may lack it, and a taker treats it as urgent.
One keeper's restart still moves no old row, since the third keeper has them.

**What each change gains.** The simulator ran that scale-in 96 times on each kind of host, with dated and undated writes. The table counts the rounds in which some process's row still had one copy after 10 s.

| | Calm hosts | Strained hosts |
| --- | --- | --- |
| Before | 6 | 89 |
| Only the rows that a stop has just given are hurried, past both rules | 0 | 17 |
| That, and no pause on a node that yields | | 17 |
| That, and a strained stop finds two takers | | 13 |
| That, and no stand-in ever waits | | 0 |
| Only a stand-in's wait is limited to rows with a second copy | 0 | 19 |
| Those rows are urgent, and a stand-in waits only for rows with a second copy (chosen) | 0 | 0 |

The first attempt missed the rows that the taker had before the stop. With the chosen rule the longest time was 8 s on strained hosts, and on calm ones every row had two copies when the last stop ended.
The test fails without either half of the fix.

**Real agents.** Three fleets ran the first schedule again with the fix, for 23 rounds. No write that had to survive was lost, and no minute waited for a stopped node.
ac96335f lost none either in one such run, so this may be a regression. Both rules are older, and that run cannot settle it.

**A test that goes either way.** `TestWindowsOutliveADeployAndAScaleInOnBusyHosts` plays one draw on saturated hosts. On a26fd90e it passed without the fix and failed with it, for one slow read.
On c850baf6 it failed without the fix and passed with it. Milder forms failed too: a taker that waits while it yields, and the first half alone.
With `-luck` 1 to 3 it passed three times with the fix, and twice without. On 4b077ce7 both pass.

**Wrong guesses.** One scale-in of a calm fleet with undated writes showed nothing in 40 fleets. It took dated writes, or strain. A yielding node's pause of 30 s fitted the times that were seen, and had no part in them.

That fix left the cases below. [One rule](#one-rule) has since mended them.

**Test.** `TestTheRowsOfAScaleInOutlastOneMoreLoss`.

## A taker that stops too

**How it showed.** With the fix above, real agents lost a stopped node's last row in 1 round of 7, when one more node was cut off 25 s later. That was a second before the minute's end.
The first test stops its nodes at one instant. With up to 0.4 s between the stops, 23 of 100 simulated fleets on strained hosts had a row with one copy over 20 s later, and none of 100 on calm hosts.

**Cause.** A taker passes the row on, and then one of the two stops too. It leaves the shelf with the node that has the row already, so nothing is sent, and that node does not see the row as left with it. A strained node holds such a row back until the minute ends.
Six of the 23 were traced, and all went so. The real agents' run fits that, but its logs cannot prove it.

**A first patch** hurried only the open minute's rows that all of a strained taker's ties might lack. It left 2 of those 100 fleets with one copy of earlier minutes, since the holder still took the stopped node for the first keeper.

## Two copies until the minute ends

**How it showed.** In the `settling-ageing` schedule 364091532, windows by region lack four confirmed writes. A log of every stored row shows why.

| Time | The row of node 13's open minute |
| --- | --- |
| 50.2 s | Nodes 13, 14 and 10 have it. |
| 52.2 s | Node 13 has stopped, and gives up its disk. Node 12 takes its place as a keeper, and gets only the minute before. |
| 67 to 70 s | Nodes 14 and 10 crash, and lose their disks. No copy is left. |
| 100 s | The minute ends. Node 12 would have got the row now. |

The fleet's total has the writes from a live answer. The minute says `partial`, `owed: 8` and not `final`, and stays so.

**Cause.** An open minute's three copies are its maker's and two keepers'. The third keeper gets only whole minutes, and nothing replaces the maker's copy when that stops.
The checker is right: a schedule loses two disks besides those of clean stops, and a row should outlast that.

## One rule

Each case came from a row that waited for its minute's end because other copies were assumed. So: **once any holder of a shelf has stopped, its new rows are due at all their keepers.**
The taker marks the rows that are open or under 20 s old, and checks its ties again. If it is not the first keeper, its request passes the news on. The next version of a row clears the mark, so a maker that still runs costs one round of copies.

That replaces the rule for a row that a stop has left and no other node has. A stand-in still gets an old row at once if it has no second copy, since that also covers crashes.

| Option | Why not |
| --- | --- |
| Read the stop from the row's body | Rows of dated writes say nothing of it, and nor does the row of a crashed maker whose keeper stops. |
| Mark the stop in the row's weight | The write log derives its numbers from weights. |
| Take a row that has not changed for an epoch as due | It needs no message, but takes 15 to 20 s. |
| Infer it when a row comes from a third node | Spare copies come that way too, most often in an overload. |
| Two takers for every stop | Stops on busy hosts are already slow, and a vanished pair would still need the write-off below. |

These were argued and not built. In 16 deploys on saturated hosts the rule took the median stop from 1.81 s to 1.89 s, and the 99th percentile from 4.8 s to 5.2 s. [Other changes](slow-stops-on-busy-hosts.md#reads-were-the-larger-part) won that back.

Three fleets of real agents ran the first schedule again on saturated cores, for 23 rounds with dated writes. No write that had to survive was lost, and the longest of 69 stops took 1.1 s.

**Tests.** `TestAStoppedNodesLastRowOutlastsTwoDisks` and `TestAStoppedNodesLastRowIsCopiedAgainWhenItsTakerStops`.

## Takers that vanish

No rule saves a row whose takers vanish in the moment after the stop. But its minute then waited for the stopped node for eight days, since only a node that falls silent was ever written off.
Now the neighbours of a node that has stopped or left read its shelf once, after `--forget-after`. If its rows do not end in that stop, they write it off. To write off every such node unread would be as right, and cost a row for each of some twenty minutes.

**Test.** `TestAMinuteTurnsFinalThoughAStopsTakersVanish`.
