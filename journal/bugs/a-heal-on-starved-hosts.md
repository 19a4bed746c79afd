# A heal on starved hosts

**Found by** a tester, on real agents, during a rollback to 78fb152.

**How it showed.** Two of 15 nodes were cut off for four epochs, until 0.24 s after a close. The headline counted them, and the labelled metrics did not.

**Wrong guess.** The rollback had no part in it. On an idle machine 45 such heals, after shorter cuts, lost nothing. With 45 agents on one core, 78fb152 alone lost writes after 2 heals of 50, and this release after 1 of 80.

**Cause.** After a long cut the two have given up on their parents. A node whose timers are late neither searches nor uses the backstop, since [that is what made overload collapse](../one-allowance.md). So each lane finds the fleet only if its own tree does.
In the simulator, hosts that stall 70% of the time left a node out in 37 fleets of 100, in 21 only from the stripe. At 56% it was 1 of 100, and with no cut none.

Traces show two ways. Mostly the two find their parents only when the next epoch's lot is drawn, at about 7.4 s. That is past the last call, so they withhold their parts, though some have gone up already.
Less often the stripe keeps two roots, since the better one has a total of two and makes no bridge.

**What failed.** A strained stripe that had answered for up to 24 nodes made a bridge of the peer that had brought its headline, which left 40 fleets of 100 short, against 37. With a bridge to any peer that showed a majority as well, it was 134 of 300, against 106.

**Fix.** Strain keeps a node to the tree, and these nodes have none. So a node whose last epoch had a minority's total of up to 24, and that has heard of no node beyond those, is not held back in the next.
An overloaded node may have such a total too, but it hears peers that are not in it. Of 60 simulated fleets 31 were short before, and none after. With real agents that were paused in the same way it was 1 heal of 12, and then none of 12.

Two first versions each left 7 of 60 short. One asked the last epoch's round, which ends 5 s after the close, before a stripe is done. The other took news that a contact was down for a sign of it.

**Test.** `TestNodesThatReturnToStarvedHostsAreCounted`.

**Cost.** Such nodes search while their hosts are starved, as far as the probes' reserve allows. On seeds 47101 to 47105 the starved day had 35 of 40 whole epochs, with series and without, as with 78fb152.
A larger side, or one whose cut began after the last epoch had been added up, still [keeps to the tree](../../docs/limits.md#where-answers-come-late).
