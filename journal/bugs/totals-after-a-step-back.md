# Prometheus's totals stood still after the clocks were set back

**Found by** a tester, on real agents.

A fleet started with its clocks an hour ahead, and they were then set right. Answers came again, but `peerstat_fleet_total` did not move and no epoch counted as omitted.
The first epoch to add was fixed at the first answer, and now lay in the future. Had the clocks been ahead for longer, the epochs whose numbers came again would have been passed over as already added.

Now the first epoch is worked out anew if an answer shows it to be in the future. The totals also free the numbers of future epochs, but only once the node has dropped their answers.
So the few that it keeps are not added twice, and nor are those of one node whose clock goes back and returns.

**Test.** `TestTotalsGoOnAfterTheFleetsClocksGoBack`.

**Cost.** The saved totals have one more number. What was added while the clocks were ahead stays in them.
