# A leave that a revision undid

**Found by** `TestAListSaysThatItLacksSitesThatHaveLeft`, when other changes redrew its losses. It had passed by its draw: it failed in 2 of 8 before those changes, and 5 of 8 after.

**How it showed.** Of 80 sites, 40 left. The fleet then expected 41, until that place aged out.

**Cause.** A total's first census had a site's fall to 0. A latecomer then brought a stale report of that site, and the revision expected its node again.
The site's neighbours kept the floor that had fallen, so nobody reported it in the next epoch, and its place had no name.

**Fix.** Among many regions, a revision does not undo the fall of a region that is still absent.

**Test.** `roster.TestAStaleReportBringsNoSiteBackInARevision`. The first test now passes in 8 draws of 8.

**Cost.** None.
