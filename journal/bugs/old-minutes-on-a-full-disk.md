# Old minutes on a full disk

**Found by** a tester, on real agents.

**How it showed.** A node with a full disk took writes dated three days back. Its healthy peer got 250 of 800.

**The cause.** Such a minute never has a proof of its own, so neither it nor its hour was shed, and memory filled up.

**The fix.** A dated minute is shed with its hour, once a peer's disk has that.

**Test.** `TestAFullDiskShedsAnOldMinuteWithItsHour`.
