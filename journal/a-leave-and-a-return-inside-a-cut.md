# A leave and a return inside a cut

**Found by** a tester, on real agents. It is open.

**How it showed.** Of 14 nodes, two had crashed and four were cut off. Two of those four left and started again, while two newcomers joined the majority. The heal gave 14 of 16, and one or two epochs later it was `converged` 14 of 14. It was right with no newcomers, with SIGTERM, or with no cut.

**Cause.** Not traced. The side's leaves probably reach the majority after the heal and lower the count. There the same names were only silent, so their return raises nothing.

**Fix.** None has been tried.

**Test.** `TestNodesThatLeaveAndReturnInsideACutTakeNoPlaces` in `lab/faults` is expected to fail.
