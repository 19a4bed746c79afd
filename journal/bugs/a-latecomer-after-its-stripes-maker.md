# A latecomer after its stripe's maker

**Found by** a tester, on six real agents with 5 s epochs. One was paused for 1.7 s across a close, and the stripe's maker was restarted cleanly meanwhile.
In 14 of 32 trials the headline counted six nodes, and the labelled metrics five for good. The simulator lost the writes in 16 of 300 such fleets, all with epochs of 3 or 5 s.

**The causes.** Only its maker can revise a stripe, so the next root must count it afresh.

- That root knows that the stripe lacks a node only once the headline counts more. A restarted root takes 2 to 3 s to revise the headline, and recounts ended at 0.8 epochs.
- A root that is stopping adds nothing to a stripe, and yet stayed for 1.8 s because it held a part that the stripe lacked. Its successor could not begin until then.

**The fix.** A stripe that counts fewer than its headline may be given up until 1.1 epochs after the close, and its root does not seal it while it holds a node that the headline has or may get. Such a late recount replaces it only if it counts more nodes. A root that is stopping does not wait for its stripes' parts.

**A circle.** With 3 s epochs 38 of 200 fleets still lost the writes. The restarted root got its predecessor's total from a peer, and took that peer for a way to the maker. The peer's way led back to the root, so each waited for the other until one had stalled for 2 to 3 s.
A total names its maker, so a node that finds its own name there now does the root's work at once, and gives up a stripe that lacks nodes. Doing so for stripes alone left 22 of 300, since the headline's revision was as late.
None of 2,400 fleets then failed, with epochs of 2 to 10 s, and with or without 10% loss.

**Tests.** `TestAStripeCountsALatecomerThoughItsMakerHasStopped` and `TestAStripeOfAShortEpochAlwaysCountsALatecomer`.

**Cost.** No format changes. Nodes of 78fb152 take no part in a late recount, so during an upgrade it may fail as before.
