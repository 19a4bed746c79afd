# A clock that crept

**Found by** a tester, on real agents.

**How it showed.** A node's clock took two steps of 0.35 s, two epochs apart. It was then 0.7 s off, and still confirmed writes and was counted. One step of 0.7 s makes it sit out.

**Cause.** A node that was in the majority's total asked nobody the time, and each such total renewed the time that steps are measured from. Every acknowledgement measured the clock, but those that disagreed were thrown away.

**The fix.** One that disagrees starts a survey of random peers. The usual poll of four would not do: crept clocks are vouched for too, so two of them could outvote a right one.
A survey asks up to 48 peers. The node gives way only to more than half of the fleet, or to a lead that an even split gives once in a thousand surveys. It takes writes until the open epoch closes, and sits out once they are in the total.

**What failed.** Waiting for two peers that disagree, with a minute's rest after a survey, left two nodes of a drifted region of eight counted seven epochs later.
Giving way to eight of fifteen replies put out nodes with a right clock, when 9 of 20 or 10 of 24 had drifted. A tester saw it in 5 of 22 fleets of real agents.

**Tests.** `clock_creep_test.go` in `lab/faults`.

**Cost.** A node that hears a wrong clock asks four peers, at most every 15 s, and up to 48 if any of them disagrees. A fleet whose clocks agree sends nothing more, unless [they move](clocks-that-ran-ahead.md#delivering-the-writes).
Where no side has most of the fleet, as with two nodes or two equal halves, nobody sits out until datagrams stop passing at 0.75 s.

**Many clocks together.** A tester then saw 18 of 22 crept nodes, in a fleet of 48, still confirm writes five epochs on. A survey runs out of contacts abroad, so a crept region mostly heard itself, and nodes that talked only to their own region began none.
But a node can see its own wall clock being stepped or slewed against the monotonic one. One that has lately moved by half a second now starts a survey itself. One that has moved by half that, away from the peers that disagree, weighs each region's replies by its counted nodes, and gives way to a lead of 1.7 standard errors.
A clock that has not moved still needs a sure lead. On real agents, 9 of 20, 10 of 24 and 10 of 30 sat out from the second epoch, and no right clock did. One of the 29 was back for one epoch.

Weighing by the expected nodes let crashed ones vote, and a tester saw the living majority sit out and come back for minutes. Giving way to any lead at all failed too: when 60 clocks of 100 moved, and so were the fleet's, up to 25 nodes sat out. With the margin one did, in one of six such fleets.

**What remains.** A node knows about 30 of a large region, and such a sample cannot tell 22 of 48 from 26 of 48. Nor can it see its own clock move if that is no faster than NTP corrects a right one.
[Counting every node's clock](../counting-clocks.md) has since replaced the surveys.
