# A restarted root that kept the latecomers

**Found by** the audit of 1,000 labelled agents, in its deploy, and traced in the simulator. It is one cause of [a bug that is still open](a-deploy-on-saturated-hosts.md).

**How it showed.** One stripe ended on 889 nodes of 988, where the others had 973 or more. Its maker was not the usual root. In a simulated deploy of 187 nodes, one stripe ended on 154 of 176 while the other seven were whole.

**Cause.** The root had restarted, and the next in line had made the total. Only that one can revise it. Nodes whose parents then failed turned to the root's successor, with their pending parts. A strained node sends those only the way by which the total came, and that was one of its own children, which sent them back.

**Fix.** A strained root that holds another's total of a stripe offers its pending nodes to the maker itself. That is one node for each stripe, so overload gets little more load.

These are the nodes that the stripes lacked in 16 simulated deploys of 187 nodes with 8 stripes, at 400 µs an event. The seeds are the same, but each change redraws the losses, and single fleets lack 0 to 223.

| | Lacking | Fleets with a short stripe |
| --- | --: | --: |
| Before | 913 | 13 |
| With the fix | 639 | 13 |
| Also dropping stray stripes | 770 | 9 |
| Also having every region's head offer to the maker | 796 | 10 |

**What failed.** The last two rows, which are within the spread, and were left out. A node that restarts late in an epoch with saved series begins a single stripe, and the whole fleet then carries that beside the real ones, in vain.
Small fleets whose timers were made late by pauses showed the bug in one draw of 40 at most, so the test sets the state up directly.

**Test.** `TestARestartedRootOnLateHostsPassesALatecomerToTheStripesMaker`.

**Cost.** None was measurable: 258,000 messages in such a deploy, against 256,000.
