# A clock that was set right, and a node that still sat out

**Found by** the review of 78fb152, in a random schedule.

**How it showed.** A node started with its clock a day behind, which was set right 0.4 s later. Its fleet had no majority, and it never answered again.

**The cause.** A process measured its clock against its first reading, whatever that was worth. Once it had left that time, only a majority could speak for the new one.

**The fix.** A reading by which the process never took part binds it to nothing, so the anchor is now set when a peer first confirms the clock.
Agents on one machine can confirm a wrong clock to each other. So a clock that no majority has ever vouched for may also move to the time of nodes that have kept theirs.
The proof is a total that counts some node and lists this one as sitting out, with no peer that disagrees.

Agreement alone would not do, since the peer may be on the same machine. Nor would hearing a total: a node that is seconds ahead hears totals, though nobody hears it.

**Tests.** `TestAClockThatIsSetRightNeedsNoMajorityToJoinNodesThatKeptTheTime`, and the schedule in `TestANodeWhoseClockWasSetRightJoinsASmallRemnant`.

**Cost.** None. A node that a majority had vouched for still sits out in a minority after a step, and says so.
