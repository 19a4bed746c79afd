# A stripe added to itself

**Found by** the review of 78fb152.

**How it showed.** On 16 real agents that were only paused, a final `converged` answer had a labelled sum of 30 for 15.

**Cause.** A headline's revision had to pass `Admits`. A stripe's did not: its maker's own record of who was in the total was trusted.
A total that is marked lost forgets that record, and a seal clears the mark. Every part was then pending, and the maker added them all again.

**Fix.** The first fix compared the number of nodes in the record with the total's count, once, before the sum. Now both lanes have one rule.
The maker keeps the names of the rolls with each version that it makes. A revision needs the roll of that name, both before the sum and after it, since a sum may run beside the node.

As a second guard, a node does not show a stripe that counts over a quarter more nodes, and one, than its ledger or its headline has. An agent of 78fb152 can still make such a stripe.
The node keeps it and passes it on, since a peer never sends an acknowledged total again, and shows it if a later headline has that many nodes.

- An exact bound was rejected. A newcomer that misses the headline and makes the stripe would cost every node the epoch's labelled metrics. So the guard catches a doubled fleet, and not one doubled node.
- The guard first held back a maker's own total too, which gave the host a breakdown of a total that it had not been told.

**Cost.** A maker hashes a stripe's rolls. No format changes.

**Tests.** In `internal/protocol/rollcall`: `TestAStripeThatIsLostAndThenSealedCountsNobodyTwice`, `TestAStripeThatCountsMoreNodesThanThereAreIsNeverShown`, and seeds 147, 489, 649 and 736 of `FuzzNoFaultCountsANodeTwice`.
