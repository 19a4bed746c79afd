# A latecomer after its stripe's maker

**Found by** a tester, on six real agents with 5 s epochs. One was paused for 1.7 s across a close, and the stripe's maker was restarted cleanly meanwhile.
In 14 of 32 trials the headline counted six nodes, and the labelled metrics five for good. The simulator lost the writes in 16 of 300 such fleets, all with epochs of 3 or 5 s.

**The causes.** Only its maker can revise a stripe, so the next root must count it afresh.

- That root knows that the stripe lacks a node only once the headline counts more. A restarted root takes 2 to 3 s to revise the headline, and recounts ended at 0.8 epochs.
- A root that is stopping adds nothing to a stripe, and yet stayed for 1.8 s because it held a part that the stripe lacked. Its successor could not begin until then.

**The fix.** A stripe that counts fewer than its headline may be given up until 1.1 epochs after the close, and its root does not seal it while it holds a node that the headline has or may get. Such a late recount replaces it only if it counts more nodes. A root that is stopping does not wait for its stripes' parts.

**Still open.** The headline's revision may come after even that. It did in 1 of 300 fleets with 5 s epochs, and 2 of about 130 with 3 s. The cause is the restarted root's wait of 2 to 3 s before it counts afresh, which does not shrink with epochs of over 4 s. A shorter one has not been tried.

**Tests.** `TestAStripeCountsALatecomerThoughItsMakerHasStopped`, and `TestAStripeOfAShortEpochAlwaysCountsALatecomer` for what is left.

**Cost.** No format changes. Nodes of 78fb152 take no part in a late recount, so during an upgrade it may fail as before.
