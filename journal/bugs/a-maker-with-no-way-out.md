# A maker with no way out

**Found by** one of the twenty fleets of `TestAStripeTakesTheWayOutThatItsHeadlineFound`, once [losses were redrawn](../keyed-loss.md).

**How it showed.** Four nodes have links that are 600 ms slower, and one reaches only one other. The headline counts all four, and the stripe three, as it says.

**The cause.** That node takes its slow links for a queue, so its stripes do not search. They borrow the peer that gave the headline a majority's total. But here the node made that total itself, of parts that its one neighbour offered, so nobody gave it one.
Its stripe waits to be found. The neighbour sees a queue too, and shows its rank only at 9.1 s. Five crossings then follow: the rank, a poll, the total, an offer, and that offer passed on to the root. It came there at 12.15 s, and the freeze is at 12 s.
That happens in 4 of 100 draws of this fleet, and in 2 of 200 over all twenty.

**Tried, and not kept.** A maker's stripe could borrow a peer that has offered parts to the headline. None of the 100 draws then failed. But it is one more rule for one more shape, in an engine that has too many, and we did not measure it under overload.
The cause that these shapes share is that a node with few replies cannot tell a slow link from a queue.

**Test.** `TestTheStripeOfAHeadlinesMakerFindsItsOneLink` is expected to fail. It plays each schedule to its end, and any other violation fails it.

`TestAStripeTakesTheWayOutThatItsHeadlineFound` first set fleet 13 apart by its number, and the next change in traffic drew the same fault in fleet 6. It now plays all twenty, and excuses a short stripe only where the traces show this cause.
In 500 draws, 5 ended short. Four had this cause. The fifth (fleet 11, `Luck` 20) is not excused and is open: a child gave that node a majority's total, and its stripe had one only at 11.3 s.

Without the borrowing rule 4 more of the 500 end short, but none of the twenty that the test plays. So it also counts the stripes that lack a majority's total 2 s after a bridge gave their headline one: 1 of 11 with the rule, and 4 of 11 without. Its limit of a quarter was set from these figures.
