# A slow service that stopped answering resolved its alert

**Found by** an independent test of the connectors.

One of four scraped targets was slow, and the shipped `PeerstatP99High` fired. Then its scrapes failed. The alert was resolved 70 s later, though every answer said `incomplete`.

Alerts went by counted nodes alone. An alert now goes on while 1% of the fleet is incomplete in its rule's figures.
To hold every such alert was rejected: one node that is always flagged would make all of a small fleet's alerts last an hour. So the alert remembers whether its rule ever held on whole figures.

The test is `alert.TestALostFeederResolvesNothingUnlessOneWasLostAllAlong`.
