# Rises of `expected` with no newcomer

**Found by** the simulator's random schedules, and a simulated deploy on overloaded hosts.

**How it showed.** Nodes ended an epoch on one total and differed by one in `expected`, in 6 of 3,000 schedules. It then stayed one too high. A deploy of 148 nodes expected up to 151.
A tester, on real agents, showed the other side of the last cause below. Four nodes of twelve crashed in the first epoch that counted four newcomers, and its final answer was `converged`, 12 of 12.

**A wrong guess** was that slow news of leaves caused it. In all six schedules that were traced, the region's own nodes had raised the count to keep a place, though no node had joined.

**The causes.**

- A node that had crashed in the epoch of another's stop, and came back with a start, was taken for the one that had stopped. The other then passed for silent.
- A node whose own side's total lacked a leave took the leaver for silent.
- A node whose start no majority had seen was added twice: as counted, and as stopped.
- The count was raised at an epoch's deadline. That changed the answer in its last moment, on those nodes whose clocks were a little behind.

**The fix.** Only a node that arrives, and was not silent, can raise the count, and only if its start cancels no stop. The count is compared with distinct names alone.
Stoppers are told by the total's filter, and leavers by their goodbyes.

A counted newcomer raises the count as soon as a total has it. One that sits out does so after the last call, and only for later epochs, so the next total has the rise.
It goes to eight peers at distinct addresses, since a node that misses it has no sign of that. With four picked at random, a fleet of seven that replaced a node in every epoch differed in about one epoch of 50.

Running the new tests on other seeds showed two more faults. A side with no majority raised the count after the last call, and the answer fell back at the next close, in 5 seeds of 200: such a rise now stays with its epoch.
And a leave that only a cut-off side had counted reached the others late, in 24 of 100: a node that sees a total which has missed a leave now spreads it,
and so does one that learns of a leave from a peer's ledger. Asking alone had left one node of 243 without it, in one draw of 24.

**Tests.** `TestANodeThatCrashedBesideAStopComesBackToItsPlace`, `TestALeaveThatOnlyACutOffSideCountedLeavesNoPlace`, `TestTheEpochThatFirstCountsNewcomersExpectsTheSilentNodesToo` and `TestNodesWithOneTotalExpectAsMany`.

**Cost.** Such a rise takes twice the messages.
