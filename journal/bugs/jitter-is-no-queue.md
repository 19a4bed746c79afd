# Jitter is no queue

**Found by** the review of 78fb152, on real agents. It outlasted [the backstop](the-backstop.md) and [relays](relays-along-slow-links.md).

**How it showed.** Seven regions fell into a chain, and every link turned 590 ms slower. One such epoch in 14 ended short, on 36 of 42. Over a hundred simulated fleets that were built alike never did.

**Cause.** The simulated links were too steady. A node tells a slow link from a queue by replies that stay within 15 ms of each other, and real ones do not. It then keeps to the tree, which a chain has broken.
With 30 ms of jitter the simulator failed in 14 of 80 fleets.

**Fix.** Round trips are alike if they differ by under a twenty-fourth, which is 50 ms on such a link. None of the 80 then failed. Whether the node is behind a queue also allows for twice the scatter, since a queue keeps datagrams in order.

| Round trips may differ by | Fleets of 60 that fail, with 30, 100 and 300 ms of jitter in turn |
| --- | --: |
| A twenty-fourth | 22 |
| **Twice the scatter too, in judging a queue** | 5 |
| Twice the scatter too, in setting a peer's usual round trip | 0 |

**What failed.** The last row took a queue that empties abruptly for a slow link, and sent repairs into it at the full rate. `link.TestAQueueHoldsRepairsBackAndASlowLinkDoesNot` caught that.
On starved hosts the wider margin lost a second epoch on some seeds, so a node whose own timers are late keeps the 15 ms.

**Cost.** A queue whose length changes by under 4% passes for a slow link.

**Tests.** `TestTheLongestSlowChainCountsEveryNodeWithSomeJitter`. The one with much jitter is expected to fail.
