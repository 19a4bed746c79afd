# A side behind a restarted carrier

**Found by** the bad day on real agents, as one revision at 10.8 s. The simulated real day showed three late revisions in 40 epochs, which are the ones traced here.

A process that starts after a close is exempt from the last call, since it may hold readings that were handed over. But inside a cut it can also become a carrier.
At the heal it offered its whole side, and gave its children the total without saying that they were late.

In caf1571a it is exempt unless its first total was a minority's and it holds nothing that was handed over, and the same 40 epochs have no late revision.
**That commit was [taken out](../the-first-answer.md) whole, so the bug is open.** The mend is its change to `rollcall/hold.go`, which needs none of the rest.

The test is `TestRestartedCarriersBringNoLatecomersIn`.
