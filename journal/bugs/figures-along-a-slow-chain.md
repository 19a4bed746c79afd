# Figures along a slow chain

**Found by** the review of 78fb152. The manual excused it.

**How it showed.** Seven regions each reached only those beside them, over links that were 600 ms slower. With stripes of 57 KB and no loss, far readers had the outline and no figures at the deadline.

**Causes.** The parts take 4 s to cross such a chain, and the outline 4 s to come back. A reader then tried the root, and only after that sent its request along the outline's path, which took 8 s more.
It also gave a request to its neighbour only as long as it thought the root needed. It had never reached the root, so that was less than one round trip to the neighbour.

**Fix.** A node fetches a layer unasked if its outline came over a slow link, and at least a fifth of its tried links are quick or silent. The figures then travel one round trip behind the outline. A request is given the time of the peer that it goes to.

**Rejected.**

- Fetching behind every slow link. When all links are slow the root can be reached, and every node would carry every layer for nothing.
- Demanding that half of the links are quick or silent. A node in a chain knows many slow neighbours, so about half of them then did not fetch.

**Cost.** Nodes at the far end of a slow link between regions carry the layers though nobody reads them. No format changes.

That left stripes which were themselves late at 10% loss. [Relays](relays-along-slow-links.md) mended those.

**Tests.** `TestFiguresFollowTheirOutlineAlongASlowChain` in `lab/faults`.
