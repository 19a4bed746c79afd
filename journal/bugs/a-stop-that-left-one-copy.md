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

**What is left.**

- A taker that vanishes within those seconds still takes the rows along. Two takers for every stop would close that, at the price of longer stops on busy hosts.
- The minute then waits for the stopped node, even after `peerstat forget`. `TestAMinuteTurnsFinalThoughAStopsTakersVanish` shows it, and is expected to fail.

**Test.** `TestTheRowsOfAScaleInOutlastOneMoreLoss`.

## A taker that stops too

**How it showed.** With the fix above, real agents lost a stopped node's last row in 1 round of 7, when one more node was cut off 25 s later. That was a second before the minute's end.
The first test stops its nodes at one instant. With up to 0.4 s between the stops, 23 of 100 simulated fleets on strained hosts had a row with one copy over 20 s later, and none of 100 on calm hosts.

**Cause.** A taker passes the row on, and then one of the two stops too. It leaves the shelf with the node that has the row already, so nothing is sent, and that node does not see the row as left with it. A strained node holds such a row back until the minute ends.
Six of the 23 were traced, and all went so. The real agents' run fits that, but its logs cannot prove it.

**The fix is not in the product.** It is [a patch](a-stop-that-left-one-copy.patch), with its test. With it `TestWindowsOutliveADeployAndAScaleInOnBusyHosts` fails, on a stop that takes over 8 s. We do not know whether the patch slows stops, or only draws that test afresh.
When a stopping peer leaves a shelf with a node that sends one copy, that node treats the open minute's rows which all its ties may lack as left with it. Calm hosts do as before.

**What it leaves.** 2 of those 100 fleets still have rows with one copy, all of earlier minutes. Their one holder still takes the stopped node for the first keeper, until its next check.

**Test.** `TestAStoppedNodesLastRowIsCopiedAgainWhenItsTakerStops`. Without the fix 7 of its 16 fleets fail.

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

**Not mended.** The first keeper should give a stopped process's row to every keeper at once. It must then learn of the stop even if another node was the taker. That changes the traffic of every stop, and was not built.

**Test.** `TestAStoppedNodesLastRowOutlastsTwoDisks`, expected to fail.
