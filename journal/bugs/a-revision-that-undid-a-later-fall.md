# A revision that undid a later fall

**The problem.** In schedule 930559, 54 nodes ended an epoch on 178 of 189 and the rest on 178 of 188, with one total.

**The trace.** Floors are ordered by their number of falls, and then by their count.

1. A node left in epoch 3. The total of epoch 4 lowered the floor from 189 with no fall to 188 with one.
2. Under a second later, a latecomer had epoch 3 revised. Its census rightly counted 189, but took the falls from the maker's floor: 189 with one fall.
3. A node behind a slow link got that revision and not epoch 4's total, and made it its floor.
4. That floor outranked everyone's. Comparing floors spread it, and an answer expects the higher of its total and its node's floor.

**The mend.** A count of an epoch before the floor last changed does not claim that floor's last fall. That holds for the maker, and for a report to a maker that has not seen the fall.
A wide fleet's own floor had this rule already.

To let the later of two floors win a tie would also have hidden it. But then a side that came back on empty disks could lower a floor.

**A second mix of two floors.** At a start, two versions of one total left floors of 38 and 39. A copy under the first had 38 names with another fingerprint, and reported one node as added. A maker under the second added it again, and expected 201 of 200.
A report now says when only the fingerprint shows an addition, and a maker with a higher floor leaves that out. `TestANodeThatTheMakersFloorHasIsNotAddedAgain` has it.

**Tests.** `TestALateRevisionDoesNotUndoALaterFall` has both makers. `TestNodesThatEndOnOneTotalExpectTheSameCount` plays ten draws of the schedule, of which four had failed.
