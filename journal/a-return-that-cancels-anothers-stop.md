# A return that cancels another's stop

**Found by** a tester, on real agents. It is not mended.

**How it showed.** Two nodes of twelve got SIGTERM, and were back five epochs later, as two others got it. The next answers were `converged`, 10 of 10, with two `departed`. The later two should have been expected for five more epochs.

**The cause.** The first stops fell due before the starts were counted. Each start then cancelled the oldest pending stop, as that of a replacement does.

**What was weighed.** Setting starts against `departed` first needs no names. But for an hour after a scale-in every restart would then raise the count, and a rolling deploy would be `partial`.
A region's nodes could tell a return by name, if they kept those of the departed. They would then have to add a place and a stop, since every ledger, also 78fb152's, takes the start from the total. That is left to try.

**Test.** `TestNodesThatStopAreExpectedThoughDepartedOnesReturn` is expected to fail.
