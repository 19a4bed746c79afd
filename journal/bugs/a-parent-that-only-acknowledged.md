# A parent that only acknowledged

**Found by** `TestAWholeRestartCountsAStripeAfreshThoughItsOutlineLingers`, when [its losses were redrawn](../keyed-loss.md). It showed in 2 of 100 draws.

**How it showed.** All 67 nodes restarted with their saved readings. The epoch's labelled metrics lacked one node, which was up and connected.

**Cause.** The node's new process offered its stripe to a parent that was still stopping. That acknowledged the offer, and ended before it had sent a message about the stripe.
The child knew a peer's process only from such messages, so it took the successor for the process that had its parts. The successor asks for them again if the first message that it hears says that something was acknowledged. Here that was a retry, written before the acknowledgement.

**Fix.** A node learns a peer's process from its acknowledgement too. The rule for a peer that has restarted is unchanged.

**Test.** `TestPartsAreOfferedAgainToTheSuccessorOfAParentThatOnlyAcknowledgedThem`.

**Cost.** None without restarts. Five seeds of the starved day had 36 of 40 epochs whole, and 34 with 100 series a node, with the fix and without.
