# A maker with no way out

**Found by** one of the twenty fleets of `TestAStripeTakesTheWayOutThatItsHeadlineFound`, once [losses were redrawn](../keyed-loss.md).

**How it showed.** Four nodes have links that are 600 ms slower, and one reaches only one other. The headline counts all four, and the stripe three, as it says.

**The cause.** That node takes its slow links for a queue, so its stripes do not search. They borrow the peer that gave the headline a majority's total. But here the node made that total itself, of parts that its one neighbour offered, so nobody gave it one.
Its stripe waits to be found. The neighbour sees a queue too, and shows its rank only at 9.1 s. Five crossings then follow: the rank, a poll, the total, an offer, and that offer passed on to the root. It came there at 12.15 s, and the freeze is at 12 s.
That happens in 4 of 100 draws of this fleet, and in 2 of 200 over all twenty.

**Tried, and not kept.** A maker's stripe could borrow a peer that has offered parts to the headline. None of the 100 draws then failed. But it is one more rule for one more shape, in an engine that has too many, and we did not measure it under overload.
The cause that these shapes share is that a node with few replies cannot tell a slow link from a queue.

**Test.** `TestTheStripeOfAHeadlinesMakerFindsItsOneLink` is expected to fail. It plays each schedule to its end, and any other violation fails it.
