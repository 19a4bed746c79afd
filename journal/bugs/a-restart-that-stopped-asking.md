# A running node was called departed

**Found by** `faults.TestADeployOnCollapsedHostsGivesNoWrongStatus`, once other changes had redrawn its losses. In a deploy of 90 nodes at 30% loss, answers said `of 89`, with one departed.

**Cause.** A restarted node joins once a peer has confirmed its clock and given it the floors. Only a swap of contacts asks for those, and the gap between swaps doubled to 40 s whether or not they had come. One node had its clock after 4 s and its floors after 64 s. It announces itself only when it has joined, so by then its stop had aged into a departure.

**Wrong guess.** We blamed the roster, whose rule for a stopped node that is heard missed this one by 52 ms. A looser rule would have left the node out of the totals for as long.

**Fix.** A node that has heard any peer, and lacks the floors, swaps every 3 s. In the run that failed, the slowest node then joined after 14 s. In 24 other draws the slowest of all took 33 s, and 48 s before.

**Test.** `member.TestANodeDoesNotRestUntilItHasAPeersFloors`. A scripted fleet that lost all long datagrams for 20 s showed the fault in only two of nine draws, and was not kept.

**Cost.** One swap every 3 s from a node that cannot join. A node that is silent or unjoined for five epochs still passes for a scale-in.
