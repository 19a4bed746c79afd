# A forget that erased the departed

**Found by** two testers, each by itself, on real agents.

**How it showed.** Five nodes of twelve had stopped and departed. A sixth crashed, and was forgotten. Answers became `converged`, 6 of 6, with no `departed`, and `/v1/missing` listed nobody.

**The cause.** `forget` made a new row with a later date. It had no peaks and no pending stops, and replaced the old one everywhere.

**The fix.** The new row keeps the peaks, less the forgotten nodes, as ageing does. Nodes whose stops were still pending depart at once. Forgetting a whole region still clears them.

**Test.** `TestForgettingACrashedNodeLeavesTheDepartedOnes`.

**Cost.** None. A `forget` that is run on an agent of 78fb152 still erases them.
