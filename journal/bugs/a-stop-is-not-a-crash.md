# A stop is not a crash

**Found by** the review of 78fb152.

**How it showed.** In a scale-in, a whole stripe of 160 nodes was replaced by a recount of 139. On busy hosts, children went on offering parts to parents that had exited.

**Cause.** A goodbye went only to neighbours by id, and made its sender silent for half a second, after which it had to time out like a crashed node.
The children of a stripe's maker took that silence for the loss of the figures, though they had been handed over, and started a recount in a fleet that was losing nodes.
A sum that was running beside a root when it was told to stop still became a layer, after the root had handed over the others.

**Fix.** The engine names its dependants, so that they get the goodbye. A process that has said goodbye is silent until another process answers at its address.
A maker's goodbye starts no recount; a reader that cannot get the figures still does. A layer that is finished after `Retire` is dropped, and the next root makes it.

**Cost.** One goodbye for each child. No format changes.

**Tests.** `goodbye_test.go` in `internal/protocol/rollcall`, and `TestAScaleInDoesNotReplaceAWholeStripe` in `lab/faults`.
