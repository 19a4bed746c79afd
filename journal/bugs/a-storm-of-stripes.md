# A storm of stripes

**Found by** the review of 78fb152.

**How it showed.** `fuzz --mode shapes --series 2000 --seed 9106035` had not ended after 25 minutes of CPU. It has 246 nodes in one region that spans the world, at 30% loss, and the lab's small stripes.

**Cause.** No node loops, and simulated time goes on. Distant parents fall silent there, so nodes search and make bridges, and each of 16 stripes does so for itself.
A node then sends up to 750 datagrams a second, which the allowance permits, since each acknowledgement pays for another message.
Every event steps all of a node's 34 rounds, so the simulator's work grows with the square of the stripes. A run reached 70 of its 85 s in 12 minutes of CPU, and was stopped. The same schedule with stripes of the agent's size has one, and ends in 13 s.

The same happens when every link is 600 ms slower, since a slow peer is no parent. Thirty nodes then send about 30 times the datagrams of a calm epoch. Their answers are whole.

**What failed.**

| Tried | 60 nodes on slow links: most datagrams in a second, after the first | The schedule |
| --- | --: | --- |
| Nothing | 40,000 | |
| A round borrows another's bridge only if it has room | Not run | No better |
| Only if none of its own answers | 24,000, and half the CPU | Worse |
| No early repeat on a slow link while over 32 messages are under way | 45,000 | No better, with the row above |
| Stripes flood no parts over slow bridges | 22,000, and half the CPU | Not run. Slow chains need those floods. |

None was kept.

**Fix.** A count of the messages by role showed three multipliers. Each row adds to the one above, on 30 nodes with four stripes. A calm epoch takes 63 datagrams a node, and 2 KB of offers.

| Change | Datagrams a node in the first slow epoch | In the next three | KB of offers in the first |
| --- | --: | --: | --: |
| None | 1,741 | 569 to 858 | 184 |
| A message has three tries before its answer can have come, where it had eight | 1,528 | 536 to 621 | 168 |
| Retries to one peer share datagrams | 1,382 | 529 to 581 | 164 |
| A stripe searches only while it counts fewer nodes than its headline | 1,357 | 470 to 720 | 158 |
| A stripe floods nothing if all the node's links are slow | 1,062 | 327 to 361 | 27 |

**Rejected.** With no floods for the headline either, 16 of 36 chains whose links were all slow ended short. Keeping slow peers as parents where all are slow, and waiting longer for them, brought the later epochs down to about 200, but broke 3 of those 36 chains.

**What is left.** Half of the first epoch's datagrams are the headline's, whatever the stripes. Until the first reply, after 1.2 s, a node cannot tell slow links from a star in which it is a spoke, and must find its one link in time.

**Tests.** `TestStripesFloodNothingWhereAllLinksAreSlow` and `link.TestASlowLinkGetsFewRepeatsAndTheyShareDatagrams`. `TestManyStripesRaiseNoStormWhenTheTreeFails` is still expected to fail.
