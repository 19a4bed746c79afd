# Both sides of a cut called a minute final

**Found by** random schedules with dated writes. In 8 of 600, one node gave a final window with fewer writes than another had given before.

**Cause.** Each side had a whole copy of the minute, and each added the dated writes that it took. The rule for `final` looked only at the rows.

**Fix.** A window of the last eight days is final only on a node whose newest answer is a majority's, and does not lack the node itself. Two sides cannot both have that.
The second condition is for a node that hears the others and is not heard.

| Other option | Why not |
| --- | --- |
| Nothing is final while any node is away | A large fleet always lacks some. |
| Read a majority of the keepers, and call final only what they all have | Nodes do not agree on who the keepers are. Asking all five [used up the allowance](../settlement.md#wrong-guesses) when it was tried. |

**Wrong guess.** It looked as if one reader fell back on an older copy. In all eight, the two figures came from different sides.

**Test.** `faults.TestBothSidesOfACutAgreeOnAFinalMinute`, which was expected to fail.

**Cost.** A minority, or either half of an even split, has no final window under eight days old until the heal or a `forget`.

## After the heal

An independent test had seen two metrics disagree in a final minute, 5 s after a heal. Reads every 0.1 s repeated that in all of three simulated fleets: a node of the majority gave a final 19 where it had given 109, for some metrics or all.

**Cause.** The keeper that had been cut off was first again at once, and served its side's sum. Slices are compared by their counts of rows, and each side had one dated row.

**Fix.** A node marks its sums as one-sided while it is apart and for 20 s more, or 40 s if they have changed. At first all had 40 s, which `TestAFinalWindowNeverChanges` found too long. It says so in its replies to reads, and when it sends sums. A node that takes one in place of its own keeps the mark for 20 s, and so do the sums that it makes from it. No such sum makes a window final.

To hold `final` on each reader after it sees a heal would not do: the wrong reads came 2 s after it, before any answer. And a large fleet has some node returning at all times.

**Test.** `faults.TestAFinalMinuteNeitherShrinksNorMixesSidesAfterAHeal`.

**Cost.** In those fleets that minute was not final from 1 s until 43 s after the heal. No node of 300 was ever apart on a day with 10% loss. There are no more bytes on a calm day.

**What is left.** A node learns that it is cut off up to an epoch and a half late. In 1 of 27 cuts that began while a dated write was rising, the smaller side gave the older figure as final 10 s into the cut. `faults.TestAFinalMinuteDoesNotShrinkAsACutBegins` shows that, and no fix was tried.
By reasoning, the marks end by time, so hosts that take longer to merge the sums could outlast them. e10c37fd sets no mark, and passes none on.

## Two majorities

**Found by** a tester, on five real agents. Three stopped cleanly and started inside a cut. For as long as it lasted one side gave a final 1, and the other a final 1,000.

**Cause.** A majority leaves out stopped nodes, so the two that ran on were all of their fleet, and the three were three of five. New nodes do the same: in the simulator, two of five that gained three were a majority too.

**Fix.** This is dynamic voting. A process is provisional until a quorum has counted it, and a voter from then until it stops cleanly. A crash keeps the vote. Totals count their provisional nodes, and a side is a quorum if its voters outnumber the absent nodes. A fleet that starts has no voters, and needs 90% of its nodes.

| Other option | Why not |
| --- | --- |
| Count stopped nodes as absent while windows wait for them | Any scale-in by half would open eight days of windows. Ephemeral stops are not waited for, so they would still give two majorities. |
| Readmit a node once it hears any node that ran on | It needs no count. But one such node among the restarted ones gives two majorities again. |
| Let a tie pass if no node has stopped | Built. It spares a fleet of three with one dead node and one restart. But an even split with new nodes on both sides had two quorums, in 1 of 200 random schedules. |

**Wrong guess.** We first left out the silent nodes that newcomers have relieved, as a majority does. Three new nodes then relieved two that were only cut off.

**Tests.** `window_sides_test.go` in `lab/faults`.

**Cost.** One count in a summary, for a process's first counted epoch. The two cases that no design can tell are in the [limits](../../docs/limits.md#what-no-design-can-tell).

## A keeper that had been down

**Found by** a check of real agents, once. Three seconds after a heal, a node gave a final window as it had stood 44 s before, when a keeper was killed. That keeper had started again at the heal. Its two counters disagreed for a lesser reason: with nodes written off, each series takes the larger of two views.

**Cause.** A new process was taken to be on the side that its predecessor was on, so it served its old copy with no mark. The reader had passed over all the other keepers during the cut. The same course of events in the simulator showed that in 1 of 160 fleets.

**Fix.** Any node that is not known to be with a quorum marks its sums, and so does a new process. The saved verdict is gone. It had been there to keep a restart from opening old minutes, which a reader now avoids by preferring an unmarked keeper among equals.
Our first version still failed: the stale keeper gave its rows to a stand-in, and the first row of a key took no mark. Every row does now.

## Marks that went round for ever

**Found by** the same check. In a calm fleet with steady dated writes, 11 reads by `step` found a quiet minute not final, minutes after it was due. Single windows of it were final.

**Cause.** A request had one flag for all its rows, and each taker marked them for another 20 s. So the marks of the fleet's start passed from row to row for as long as dated writes kept rows moving. A read by `step` has one flag for all its minutes.

**Fix.** A request says how long its marks have left, so all end 40 s after any node was last apart.

## What these three gain

A throwaway test played 16 random cuts, crashes, stops, pauses and starts on 5 to 12 nodes at 10% loss. It dated writes to one old minute, and read that every 0.3 s. A schedule failed if a final read lacked a write that one had shown over 20 s before, outside the first 16 s of a cut.

| | Before | After |
| --- | --- | --- |
| Schedules that failed | 4 of 200, all by two majorities | 0 of 1,200 |
| Reads that were final | 53% | 54% |
| Reads by `step` of a quiet minute that were not final, in three calm fleets | 101 of 466 | 0 of 466 |

## Nine of ten

**Found by** a check of the manual's exceptions, on real agents. Nine of ten stopped cleanly and started inside a cut. One side gave a final 110, and the other a final 1,010. If the nine had aged out first, an undated write got `awaited: true`, and the tenth node's final minute lacked it.

**Cause.** The nine had no voters, and passed as a fleet that starts, which needed 90% of its nodes. The tenth was a voter, and took them to have stopped. We had listed this as something that no design can tell. But "not final" is right both when the tenth runs on and when it has died.

**Fix.** A node that has lost its vote watches for all whom it remembers as running: the names of its own block, and 90% of each region that it knows. Until it has heard each once, its summaries have a flag. A total with that flag is no quorum by the 90% rule, unless it lacks nobody. A receipt of a node that had aged out needs a quorum too.
The watch outlasts restarts, and ends for a node that stops, leaves, ages out or is forgotten. Nodes that have never voted keep none, so a new fleet starts as before.

| Other option, none built | Why not |
| --- | --- |
| Need every node in one total | At 200,000 nodes some are always down. |
| Have every process watch from its own start | Some node has always just started beside one that is down, so the flag would never clear. |
| Regain the vote once a minute since the start is paid | Every node would have to read that minute, and one crashed lasting node would hold it for eight days. |
| Judge by each node's own roster, with no flag | In a fleet of over 64 only a node's block knows its name. |

**A second way, found while reading.** Three of five nodes age out, two and then one, and meet inside a cut. They had kept their votes, and were three of the five that they remembered. So a vote now ends when no quorum has counted its node for `--forget-after`.

**Tests.** `window_restart_test.go` in `lab/faults`, on 5 to 140 nodes. The cut and a restart with some node always down also passed once in a region of 1,040. On real agents only the tenth node now says `final`, and the receipt says `awaited: false`.

**Cost.** Up to two bytes in a restarted node's first summaries. After a restart of the fleet, a dead node keeps the last eight days from being final until it ages out, and a dead site until it is forgotten. Up to a tenth could stay dead before.
After over `--forget-after` with no quorum, as in a long power cut, a majority is no longer enough either.

**What is left.** A side that is most of the fleet ages the rest out after `--forget-after`, and is then a quorum too. By reasoning, so are voters that an operator has forgotten while they ran, until their votes end, and nodes that have all lost their disks.

## Open: a redeploy on empty disks inside the cut

Only a node with saved state waits to hear the nodes that it remembers. Say that 90% of a fleet stops cleanly while one node runs on, and starts inside a cut. If each of those is then replaced in turn on an empty disk, inside the same cut, none waits any longer, and both sides call old minutes final.
The simulator showed that in all 5 such runs, with 10 to 20 nodes, and in none of 7 in which under 90% restarted. Eight other ways to restart, such as one empty disk, old disks or a second crash, gave no such minute in the same 12 fleets.
The successors learn of the absent node from their peers, so this can be mended: a node could take over the wait from a total that has `MissesPeers`. That has not been tried. Its risk is an endless wait: in a large autoscaled fleet some node is always silent, so newcomers could hand the wait on for ever.
