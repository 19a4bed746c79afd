# Records lost to clean exits

**Found by** a tester, on real agents. Three of twelve nodes stalled, and stopped a second after a close. In 5 of 24 epochs the labelled metrics could never be read by region.
Random schedules of stops and leaves with no crash, in the simulator, then lost a stripe's breakdown in 65 of 400 fleets.

**The causes.**

- A strained node did not hand a stripe's regions over, however small they were. Two timers that are 50 ms late make a node strained for 20 s.
- In 2 of 300 fleets the breakdown was never made. A root looked for the shares of its total among all its parts, the largest first. A larger part that overlapped those which it had added left a gap.

**The fix.** A node that stops hands over every record, and a stripe's regions last. A root keeps the list of the parts that it has added, and those are the shares.

**Rejected.** To skip only records over 256 KB. Those are the ones that a strained root has kept to itself, so they are the likeliest to be the last copy.

**Tests.** `TestABreakdownOutlivesStopsJustAfterItsClose` and `TestNoRecordIsLostToCleanExits`.

**Cost.** A strained node's stop sends up to 3 MB more, and waits while a peer copies them.
