# An hour that expired early

**Found by** an independent test of the core.

**How it showed.** All clocks were a day ahead for five minutes and were put right, and the agents restarted. A minute that had been final at 400 then gave 503. The day had 4 of 404, with `owed` 0, though it was `partial` and not final.
That happened in 5 runs of 5. In the four that were watched further, the minutes came back just after the next full hour.

**Cause.** The minutes expire under the wrong clock, and only their makers keep them. Rows age by the latest answer, so for a moment after the clocks return they are still refused, and not added up. Both outcomes were remembered, so neither was tried again.

**Fix.** No row is older than the node's clock says. When the time by which rows age goes back past an hour's start, a node compares and adds up all its shelves again. That costs one check of each tie.

**Test.** `TestAMinuteIsBackAfterAllClocksHaveBeenAhead`. Its three cases of a day fail without the fix.
