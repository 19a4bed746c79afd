# Slow links forked the ledger

**How it showed.** With a round trip of 760 ms between two regions, a tester's quota of 6,000 admitted 8,394. At 1.5 s, a key in the far region got four times its rate.

**The cause.** Over a slow link two nodes make the same total, and neither has a giver. So each was a majority's root: both gave the whole rate, and both booked use onto the same sums. And a root learnt to expect only the reports that came within 1.5 s, so those that always took longer were never waited for.

**The fix.** A maker reports to a peer above it that has the same total from another maker. If that brings no list for three epochs, it decides by itself again. A root waits as long as its slowest report of the last round took, up to 3 s.

**What failed first.** With one root, two seeds of 14 still lost use. A node that was a root for a moment held its children's use, and passed it on only in the next round, to a peer in the same position. Such a node now passes it on as soon as it has a parent.

**The cost.** Where some report is always late, the list comes up to 1.5 s later.

**Test.** `limit.TestLimitsHoldOverSlowLinks`. Without the fix a quota of 3,000 admits 5,318, and rates are doubled.
