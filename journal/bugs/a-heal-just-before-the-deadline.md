# A heal just before the deadline

**Found by** `bench.TestSchedulesThatLeftNodesOut`, seed 110826116: one connected node ended on 105 of 148, and the rest on 148.

**Cause.** For 15 s, 43 nodes could hear the fleet and not answer, so they added themselves to its total. The cut healed 0.3 s before the deadline, and their heavier total began to cross the fleet. One copy did not arrive, with no time for another. The commits first suspected only changed the draw: with the heal moved through the last second in steps of 50 ms, b4924903 failed 4 of 20.

**Mend.** In the last 0.5 s a node keeps a headline that it has long held from a peer that has sealed another majority's, or whose total it does not know and that has not polled. Totals that have just come are still passed on.

| Kept from | Heals of the 20 that split the fleet |
| --- | --- |
| Peers with a majority's total, except children | 4: the fleet's root became a child again |
| Peers that have sealed one | 3: some had last been heard before the cut |
| Those, and mates whose total is unknown | 3: those peers were children |
| Those, and any quiet peer whose total is unknown | 0 |

Slower links, or a loss just after an earlier heal, may still need more than that 0.5 s.
