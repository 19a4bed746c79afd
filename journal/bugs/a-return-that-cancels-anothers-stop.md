# A return that cancels another's stop

**Found by** a tester, on real agents.

**How it showed.** Two nodes of twelve got SIGTERM, and were back five epochs later, as two others got it. The next answers were `converged`, 10 of 10, with two `departed`. The later two should have been expected for five more epochs.
The simulator's random churn showed the other side: a silent node that came back with a start cancelled a stop too, and `expected` stayed one too high.

**The cause.** Each start cancelled the oldest pending stop, as that of a replacement does, even if its node had a place or had departed.

**What was weighed.** Setting starts against `departed` first needs no names. But for an hour after a scale-in every restart would then raise the count, and a rolling deploy would be `partial`.
A process could keep its start to itself if its disk showed that it had departed, but an empty disk shows nothing.

**The fix.** A region's account keeps the names of the nodes that stopped, for as long as they count as departed. So it knows how many stops are still open. If the ledger has fewer, it marks the starts as spent,
with the number that a row already has for starts that cancelled an earlier stop, and adds any places that are then lacking. 78fb152 reads both.

**Tests.** `TestNodesThatStopAreExpectedThoughDepartedOnesReturn` and `TestASilentNodeThatReturnsCancelsNoStop`.

**Cost.** Up to 1,024 more names in an account, of 8 bytes each. Beyond that, or while some silent nodes have no names, a start cancels a stop as before.
