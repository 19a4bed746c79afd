# A queue that nothing disproved

**Found by** the simulator's random schedules (`--broken-links --thorough=false`, seed 14575398), once every late joiner [asked for a predecessor](a-replacement-that-joined-late.md). The asking only changed who knew whom.

**How it showed.** A connected node was left out of an answer. With the same faults and other datagrams lost, 6 fleets of 24 showed it.

**Cause.** Some of the node's links turned 600 ms slower, and were cut a moment later. Its last few replies looked like a queue, and no more came to say otherwise, so it was strained for 8 s.
Its tries were a second apart, and its allowance paid for about ten searches. Meanwhile peers on quick links showed it their totals, and it did not follow them.

**Fix.** Four changes for a *stranded* node, which has heard no parent by halfway to the last call. It follows a heavier total without testing its parents again.
It may search while it holds up to a cell's nodes, where it had to be alone. If it is strained, it first tries the peers whose own searches have reached it.
And it may offer its nodes to the bridge that gave it a total, strained or not.

**What failed.** The first change alone moved the miss to another node. The first three left 4 fleets of 48.

**Test.** `TestANodeThatTakesLostSlowLinksForAQueueIsCounted`.

**Still open.** A node with [few working links](few-working-links.md) can still be left out.

**Cost.** Behind a real queue a cell's carrier may search as its leaves already did, within the same allowance.
