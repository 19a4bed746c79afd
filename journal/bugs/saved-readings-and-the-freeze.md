# Saved readings and the freeze

**Found by** the review of 78fb152.

**How it showed.** A whole fleet stopped, and was back 7.4 s after the close. Its final answer counted 2 of 20 nodes, though the manual said that saved readings count until their epoch is final.

**Cause.** The last call applied to the new processes, so each waited for a majority's total that none could make. Their stripes also began only once a total had shown them.

**Fix.** A process that started after the close has [no last call](stripes-and-the-last-call.md). In the last quarter of an epoch before the freeze, saved series begin a stripe at once.

**The freeze.** At first no total was made after 12 s, on the ground that a node cannot tell a fleet that has wholly restarted from one in which some nodes ran on. It can: those would give it a majority's total, and say that it is old news.
A node now goes on until 14.5 s unless it had a majority's total in good time, or was given an old one. In three simulated fleets of 20 in three regions, the headline was whole when they were back at 14 s, and stripes at 13.5 s. It had been 11 s and 10.5 s.

**What failed.** At first only new processes went on, and only while most of the total's nodes said that they had stopped. A tester found both halves wrong on real agents.
A node that had run on was frozen, and the late total displaced its writes. And the summaries of an epoch that closed before the stop do not say that their nodes stopped.
`TestALateRestartKeepsTheNodesThatRanOn` and `TestALateRestartKeepsTheEpochThatClosedBeforeTheStop` show them.
To drop that test of stopped nodes altogether then lost the last of a fleet whose first nodes were back early, so a new process goes by either sign (`TestALateRestartOfTheLastNodesJoinsTheTotalOfTheFirst`).

**What no agent can mend.** An answer is final at 15 s. Before that a process must have its clock confirmed, its part must reach a root, and the total must come back, which is at least two round trips across the fleet. So some last moment is always too late.
Where the fleet ran on, a later revision would reach its nodes in one history and be lost for 3 s in another, which its maker cannot tell apart, and in the second connected nodes would end on different answers. So the freeze stays there.

No other place for those readings is right either. Take two histories that are the same until a moment before the deadline. In one the node then starts, and in the other it never does.
Its peers have heard the same bytes by the deadline, so they end on the same answer, and in the second that cannot have the readings. To add them afterwards would change a final answer. To put them into a later epoch would make that one too high, and count the node twice in it.
Nor could the receipt have said `false`, since it was given before anyone knew of the stop. A later deadline would only move the last moment.

**Tests.** `TestSavedReadingsCountIfTheFleetIsBackInTime` and `TestSavedReadingsThatComeBackAfterTheFreezeUnsettleNoAnswer`. `TestSavedReadingsCountUntilTheirEpochIsFinal` is expected to fail.

**Cost.** Such a process may begin a stripe that no total needs. Nodes that restart in the last second may end on different short answers, where they had none.
