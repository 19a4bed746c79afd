# A latecomer after its stripe's maker

**Found by** a tester, on six real agents with 5 s epochs. One was paused for 1.7 s across a close, and the stripe's maker was restarted cleanly meanwhile.
In 14 of 32 trials the headline counted six nodes, and the labelled metrics five for good. The simulator lost the writes in 16 of 300 such fleets, all with epochs of 3 or 5 s.

**The causes.** Only its maker can revise a stripe, so the next root must count it afresh.

- That root knows that the stripe lacks a node only once the headline counts more. A restarted root takes 2 to 3 s to revise the headline, and recounts ended at 0.8 epochs.
- A root that is stopping adds nothing to a stripe, and yet stayed for 1.8 s because it held a part that the stripe lacked. Its successor could not begin until then.

**The fix.** A stripe that counts fewer than its headline may be given up until 1.1 epochs after the close, and is then not sealed before it is made again. Such a late recount replaces it only if it counts more nodes. A root that is stopping does not wait for its stripes' parts.

**Tests.** `TestAStripeCountsALatecomerThoughItsMakerHasStopped`.

**Cost.** No format changes. Nodes of 78fb152 take no part in a late recount, so during an upgrade it may fail as before.
