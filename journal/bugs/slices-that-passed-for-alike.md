# Slices that passed for alike

**How it showed.** Two metrics that were always written together disagreed in a final minute: in 1 of 603 checks under faults, in 5 of 1,315 under broken links, and twice in a deploy. With no fault none of 1,308 did.

**Cause.** Slices travel apart, and a reader compared each with slice 0 by its count of rows. For nodes' own minutes that is enough, since covers show that slice 0 has them all.
No cover speaks for dated writes. Where two makers had summed different ones, as on the sides of a cut, the counts could be equal.

**Fix.** A dated row carries a checksum of its source, which adds up as the counts do, and a window is final only if those match too. It is set when the row is made. Derived by a keeper, it would differ between a stored sum and the same sum made again after an upgrade.
Rows of earlier releases have none, and are compared as before.

**Test.** `body.TestSlicesWithAsManyDatedRowsMatchOnlyIfThoseAreTheSame`. The failures on real agents were not replayed, so that this was their cause is inferred.
