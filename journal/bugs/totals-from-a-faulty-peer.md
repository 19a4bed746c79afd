# Totals from a faulty peer

**Found by** the review of 78fb152.

**How it showed.** One message from a peer that has the key, and a bug, could stop an agent in two ways, and spoil its saved state in a third.

**Cause.** `Total.Summary` panics if its bytes do not decode, on the ground that every total has been checked. Three were not.

- A root's own total was never decoded. Two parts that each decode can add up to weights that do not.
- A peer's total could hold the summary of one node or of a window, and readers that add totals up take each for the fleet's in one epoch.
- A row could state more stops, starts or leaves than the ledger's reader accepts. The ledger took them, saved them, and could not open the file.

**Fix.** `total.DecodeFleet` makes all three checks, and the engine uses it for totals that it hears and totals that it makes.

**Cost.** A root decodes each fresh total once more. An epoch whose parts add up to nonsense has no answer.

**Test.** `TestATotalThatNoRootMakesIsRefused` in `internal/figures/total`.
