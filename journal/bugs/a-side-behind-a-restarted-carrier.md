# A side behind a restarted carrier

**Found by** the bad day on real agents, as one revision at 10.8 s. The simulated real day showed three late revisions in 40 epochs, which are the ones traced here.

A process that starts after a close is exempt from the last call, since it may hold readings that were handed over. But inside a cut it can also become a carrier.
At the heal it offered its whole side, and gave its children the total without saying that they were late.

It is now exempt unless its first total was a minority's and it holds nothing that was handed over. With that mend in caf1571a, the same 40 epochs had no late revision.
The rest of that commit was [taken out](../the-first-answer.md).

The test is `TestRestartedCarriersBringNoLatecomersIn`.
