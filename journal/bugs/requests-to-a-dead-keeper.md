# Requests to a dead keeper took all of settlement's allowance

**The sign.** `TestMemoryIsFlatUnderChurn` failed: a node held 668 KB after 400 epochs and 877 KB after 800. Heap profiles from before and after the nodes were freed showed that state was flat, at about 590 KB. The rest was requests in flight.

**The cause.** Every name that has ever run has a shelf, so after 590 replacements one node had 600. Each newcomer became the keeper of about 250, and died 30 s later.
Each shelf's request was then retried by itself, which used up the 50 datagrams a second. Requests that wait for the allowance leave one by one and share no datagram, so the node never caught up.
From epoch 588 on it always had 100 to 570 requests waiting, for up to 64 s, and those to living keepers among them. So this delayed windows too.

| Try | A node's bytes after 400; 800 epochs |
| --- | --- |
| Before | 668 KB; 877 KB |
| A small window until the peer has replied in this beat | 653 KB; 896 KB |
| **A window for every peer:** 20 requests, or 600 rows and offers | 663 KB; 624 KB |
| **And rows that wait leave together,** the oldest first | Not run; 619 KB |

The first try came from looking only at epochs up to 370, where the few open requests were all to the dead. It failed since a newcomer replies, gets its 250 requests, and dies with them open.
It also let low shelves fill the window in every round, so ties that have been left out now go first.

The window alone mended the memory and not the delay: from epoch 402 on about 40 requests always waited, for up to 34 s in the few that we looked at.
Once they shared datagrams, some waited at 17 of the first 726 epochs, and for 5 s at most.

Test: `settle.TestADeadKeeperGetsFewRequests`.
