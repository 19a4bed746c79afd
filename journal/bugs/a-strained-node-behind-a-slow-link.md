# A strained node behind a slow link offered nothing

**Found by** `sim.TestNodesThatTakeDatagramsInBatchesKeepEveryPromise`, when a change to settlement redrew its losses. The answer said that it lacked the node.

**The cause.** All of that node's links were 600 ms slower, so it passed over each better node as slow, and had no parent. Such a node makes bridges of the slow ones. But its host was busy too, and a strained node makes no bridges.
It sent nothing for 6.9 s, and was then too late.

**The fix.** A strained node with no parent, which carries a cell at most, may bridge to those that are only slow. They are the parents that it would have had, so an overloaded fleet gets no more than its tree's load.
Of 120 fleets like that test's, 2 left the node out, and now none does. They sent 76.2 datagrams a node and epoch both times.

**Test.** `faults.TestAStrainedNodeOffersItsReadingsOverSlowLinks`. Two of its 144 epochs are short without the fix.
