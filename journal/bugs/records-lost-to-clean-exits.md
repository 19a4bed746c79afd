# Records lost to clean exits

**Found by** a tester, on real agents. Three of twelve nodes stalled, and stopped a second after a close. In 5 of 24 epochs the labelled metrics could never be read by region.
Random schedules of stops and leaves with no crash, in the simulator, then lost a stripe's breakdown in 65 of 400 fleets.

**The causes.**

- A strained node did not hand a stripe's regions over, however small they were. Two timers that are 50 ms late make a node strained for 20 s.
- In 2 of 300 fleets the breakdown was never made. A root looked for the shares of its total among all its parts, the largest first. A larger part that overlapped those which it had added left a gap.
- A root that was also a holder, and whose fellow holders stopped and left the record with it, let it go at the deadline as a root does.
- A root that took over from one that had stopped asked once for the earlier shares, which were still on their way. Their new holder then took them for overtaken, and did not place them.
- A holder that had missed a stripe's revision dropped the newer breakdown at the deadline.
- Holders of a breakdown that crashed for good were never replaced, and a placement that failed was never tried again.

**The fix.** A node that stops hands over every record, and a stripe's regions last. A root keeps the list of the parts that it has added, and those are the shares.
A record that a node has accepted from a peer is no longer a root's to let go. A version is dropped only for one that counts as many nodes. Any record that lacks holders is placed again, ever more rarely.

**What failed on the way.** A root that stayed strained had kept five epochs' regions to itself, and took 12 s to hand those 2.3 MB over. To send them one at a time took 8.6 s.
It now gives each to its holders at the deadline, and a stop offers a stripe's regions first to the holder that has them already.

**Crashes.** With 40 kills in two minutes among 14 nodes, 17 of 870 epochs had lost their layers, and now 11 do. A record is lost if all its holders crash within the few seconds of a repair, and no number of copies rules that out.

**Rejected.** To skip only records over 256 KB. Those are the ones that a strained root has kept to itself, so they are the likeliest to be the last copy.

**Tests.** `TestABreakdownOutlivesStopsJustAfterItsClose` and `TestNoRecordIsLostToCleanExits`.

**Cost.** A strained node's stop waits while a peer copies what only it has. In a deploy of 150 labelled nodes with no CPU to spare and at 10% loss, the slowest stop of a run took 3.3 to 10 s.
Strained roots send their regions after all. Holders of breakdowns ping each other every 15 s.
