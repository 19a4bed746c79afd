# A maker with no way out

**Found by** one of the twenty fleets of `TestAStripeTakesTheWayOutThatItsHeadlineFound`, once [losses were redrawn](../keyed-loss.md).

**How it showed.** Four nodes have links that are 600 ms slower, and one reaches only one other. The headline counts all four, and the stripe three, as it says.

**The cause.** That node takes its slow links for a queue, so its stripes do not search. They borrowed only the peer that had shown the headline a majority's total. But here the node made that total itself, of parts that its neighbours offered, so nobody showed it one.
Its stripe waited to be found. The neighbour sees a queue too, and showed its rank only at 9.1 s. Five crossings then follow: the rank, a poll, the total, an offer, and that offer passed on to the root. It came there at 12.15 s, and the freeze is at 12 s.

**The fix.** The maker of a stripe's minority total guesses a way out over a slow link: its headline's giver, or else the peer that the headline heard last. Each row is 20 fleets in 60 draws.

| Rule | Short, of 1,200 |
| --- | --: |
| No guess | 12 |
| One guess, the peer that offered most | 37 |
| The peer heard last, and again whenever that changes | 15 |
| That, and a peer that shows the stripe a majority overrules the guess | 2 |

The first two made it worse. The peer that had offered most was one whose link had broken since, and the guess took the only bridge that a strained node may use.

**What it cost.** Nothing that we could measure. Of 300 schedules of slow links and hard shapes with series, the same two failed before and after.

**What is left.** Two draws still end short, and we did not trace them. The cause that these shapes share is that a node with few replies cannot tell a slow link from a queue.

**Tests.** `rollcall.TestAStripesMakerTriesTheSlowPeerThatItsHeadlineHeardLast` shows the rule. `TestAStripeTakesTheWayOutThatItsHeadlineFound` used to excuse a short stripe with this cause, and now excuses nothing.
It also counts the stripes that lack a majority's total 2 s after a bridge gave their headline one. That was 4 of 11 with no borrowing at all, and is 0 of 8.
`TestTheStripeOfAHeadlinesMakerFindsItsOneLink` is expected to fail, on the two fleets that are left.
