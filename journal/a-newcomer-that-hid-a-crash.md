# A newcomer hid a crashed node from `/v1/missing`

**Found by** a tester, on real agents. It is open.

**How it showed.** An answer of 7 of 8 lacked a node that had crashed and was back 0.2 s after the close. The list had only a newcomer that sat out that epoch, in 4 of 4 fleets.

**Cause.** A node that has restarted since the close may have been counted, so it is listed only if its region's shortfall has room. The newcomer, which is not yet expected, takes that room.

**Left to try.** Say `truncated` whenever such a node is dropped for one that sits out.

**Test.** `TestACrashedNodeIsMissingThoughANewcomerSitsOut` is expected to fail.
