# A leave and a return inside a cut

**Found by** a tester, on real agents. It is open.

**How it showed.** Of 14 nodes, two had crashed and four were cut off. Two of those four left and started again, while two newcomers joined the majority. The heal gave 14 of 16, and one or two epochs later it was `converged` 14 of 14. It was right with no newcomers, with SIGTERM, or with no cut.

The same tester saw a second form, with 4 s epochs. Two nodes restarted with SIGTERM inside the cut while two left on the majority's side, and 11 of 14 became 11 of 13 when a stop fell due. It has no test of its own.

**Cause.** Not traced. The side's leaves probably reach the majority after the heal and lower the count. There the same names were only silent, so their return raises nothing.

**Fix.** None has been tried.

**Test.** `TestNodesThatLeaveAndReturnInsideACutTakeNoPlaces` in `lab/faults` is expected to fail.
