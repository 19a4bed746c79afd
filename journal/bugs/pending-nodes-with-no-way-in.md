# Pending nodes with no way in

**Found by** the simulator's random schedules. In each case a living, connected node ended outside the total. We traced each message by message.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| In the epoch in which all links turned 600 ms slower, a stripe lacked nodes in 3 of 30 fleets. | Nodes that had answered for themselves were in their own total, so they had nothing pending for the parent that came back. They offered only after the fleet's total had reached them, at 7 s. The root's gap between revisions, stretched by the slow replies, then ran past the freeze. | A node with a minority's total offers its parents all that it holds. From 9 s a root's waits are not stretched. | `TestStripesAreWholeInTheEpochInWhichLinksTurnSlow` |
| A star formed after the first total, and a latecomer was left out. | The hub's parents were spokes. They answered, and had no way up but the hub. | Nodes that polls do not get in go to the maker, if it is one of the node's links. | `TestAStarThatFormsAfterTheFirstTotalCountsALatecomer` |
| A whole stripe gave way to 32 of 33 (mixed 812911). | The hub took the maker for dead after 0.6 s of silence, when their link had only turned slow. The maker heard so at 8.09 s, too late to take part, and then waited its turn with all 33 in hand. | The silence must last 1.3 s. A maker that holds all its nodes counts afresh however late it hears, and so does any node that holds more than a recount has. | `TestAStarThatTurnsSlowKeepsAWholeStripe` |
| Seven nodes in a line ended on six. | A node's parent led back to it, and it turns to a mate only after three polls. In a small fleet those are so rare that it revised the total first, and then lacked a roll. | Two polls are enough once they have taken 2 s. | `TestSevenNodesInALineOfAnyOrderAreAllCounted` |
| After a scale-in on busy hosts, a stripe ended on 83 of 96. | The regions' order changed, and a new root had the pending nodes. Strain kept it from the only way to the maker. | A strained root may offer to the peer that brought the total. | `TestAScaleInOnBusyHostsLetsTheRootFinish` |
| The same fleet once ended on 95, with all 96 on the root. | The last node was only in a part that overlapped others, and its sender had stopped. | A root tries a few other ways to add up a region. | `rollcall.TestARootFindsACoverThatItsLargestPartHides` |
| With roots that turned 2 s slower, the last answer came after 10 s in over half of all fleets. | The old root got all parts at 6 s, and made a rival total, which took seconds more to replace the fleet's. Making it sooner only left time for a rival revision. | After the last call, a node that has been shown the fleet's total over so slow a link makes none. | `TestRootsThatTurnVerySlowAtTheClose` |

**Still open.** With other draws of loss, schedule 812911 failed in 7 of 60 before, and in 1 or 2 now. In the one that we traced, the hub had the whole recount at 9.8 s, and six spokes never got it. `TestEveryStarThatTurnsSlowKeepsAWholeStripe` is expected to fail.

**Cost.** A stripe whose root dies is counted afresh 0.7 s later. A minority's parts may be offered to a parent that turns out not to need them.
