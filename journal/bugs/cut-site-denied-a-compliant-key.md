# A cut site denied a compliant key

**How it showed.** With the real day's faults, the lab's key at 90% of its rate had up to 20% denied while its site was cut off. This had not been traced.

**The cause.** A node stopped its averages whenever its own first answer was partial, which a far site's often is, though the root's is whole. Its usual admissions stayed at 181 of 450, so the site took the rest to be on the other side. And a root that had heard two reports of twelve still made a list, from which the next root took its sums and shares.

**The fix.** A node goes by the root's list, and so takes each epoch into its average one round later. The root's average counts carried admissions. A root that has heard under half of the usual reports leaves a recent list in force.

**What failed first.** Going by the list without that delay put one more epoch into the nodes' averages than into the root's. A flood that had begun just before a cut then got 1.66 times its rate.

**What is left.** Over eight seeds nothing of that key is denied, but floods still have minutes of 0.55 to 1.34 times their rates, against 0.68 to 1.46 before. In the runs that we read, the root had missed an answer or a node's counts, and charged those admissions an epoch later.

**Test.** `limit.TestACompliantKeyInACutSiteIsSparedOnTheRealDay`.
