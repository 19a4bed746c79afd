# An old write that left after its number

**Found by** a tester, on real agents.

**How it showed.** A feeder's write was dated eight hours back. Its node crashed 4.5 s after the close, and came back on an empty disk. The retry was called a duplicate, and the day had 0 of 100.

**The cause.** The feeder's number left at once, in the open minute's row. The write could leave only as an hour, which was made at one beat and offered at the next.

**The fix.** That hour is made and sent at the close.

**Its cost.** A backlog's hour is made again for each batch of its minutes, and not once a beat.

**What is left.** The number and the write are still in different rows. Where a backlog takes several requests, the number arrives first.

**Test.** `TestAWriteOfAnyAgeLeavesItsNodeAtTheClose`.
