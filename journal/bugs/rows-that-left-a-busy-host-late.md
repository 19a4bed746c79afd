# Rows that left a busy host late

**How it showed.** On two crowded cores, machines that vanished with their disks 4 to 6 s after a close lost six confirmed writes. With more cores none was lost.

**Two causes,** both found by reading and then shown in the simulator.

- A strained node held its row for 2 s from when that was made, and not from the close. A busy host makes it late, after a sync, so one that was made at 3.6 s left at 5.6. It now leaves at once.
- A strained first keeper did not pass the row on, though its reply stood for two copies. It now does, a second later. That matters in large regions only: in a small one nearly every node is its own first keeper.

**Not reproduced on real agents.** Twelve agents beside six busy loops on two cores lost 6 of 56 vanished nodes' writes, with and without the second fix. But four vanished at a time, which takes all three copies about that often.
With stalls of 150 ms, two rounds of nine lost both nodes' writes, again with either build. We infer that the next round, 30 s later, took the last copy. So which cause struck first is not known.

**A wrong guess.** We thought that a row waited a whole beat if a late answer ended the node's yielding. The test of that passed with no change.

**What stays.** A node whose last answer was over 6.5 s late, or counted a tenth fewer nodes than the one before, sends nothing while it is strained, for up to 30 s.

**Cost.** Six starved days had 43 whole epochs of 48 with the second fix and 42 without, and settlement's bytes were alike.

**Tests.** `settle.TestAStrainedNodesRowLeavesAsSoonAsItCan` and `settle.TestAStrainedNodesClosedEpochIsSoonOnTwoOthers`.
