# A layer that came back

**Found by** `TestManySeriesCrossTheLongestSlowChain`, when other changes redrew its losses. It failed in 1 draw of 8.

**How it showed.** A reader at the end of a slow chain had a stripe's outline after 6.4 s, and no figures at the deadline.

**Cause.** Another side's total overtook a layer for a second, so the nodes on its path dropped their promises of it. A revision then built on that layer again.
Its readers waited out their old requests, and then asked the root, which they could not reach.

**Wrong guess.** We first suspected the gateway's allowance, since it sent no notices.

**Fix.** A node asks for such a layer again as soon as it is back in the best total.

**Test.** `series.TestALayerThatARevisionBringsBackIsAskedForAgainAtOnce`. The first test now passes in 12 draws of 12.

**Cost.** One more request in that case.
