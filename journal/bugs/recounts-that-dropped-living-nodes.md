# Recounts that dropped living nodes

**Found by** the review of 78fb152.

**How it showed.** A revision took a headline from 108 nodes to 106 with no failure. When a stripe's maker and a parent restarted, a node that never stopped was left out of the stripe, in 10 rounds of 240 on real agents.

**Cause.** A recount may lack some nodes and still win, because the nodes that held what was lost are dead. Two things made that harmful.

- A head that could not learn a roll gave the headline up unless it counted every expected node. One idle node anywhere was enough, though nothing could be gained.
- Word of a recount went only down the tree. A node with a whole total sends nothing, so one below a restarted parent, or on a spoke of a star that had just formed, never heard of it. It kept the old total, and the fleet ended on one without it.

**Fix.** A headline is given up only if a region with pending nodes has room for them. A node whose total has been lost, or has dropped nodes, for 0.4 s shows it over links outside the tree.
Whoever hears that tests its parents, finds the break, and offers its part again.

**Rejected.** Making a recount win only with as many nodes. A dead root is always missing from it, so a stripe whose figures died with that root would have none, and a headline could not take a latecomer.
A recount's maker cannot tell the dead from the slow, so a stripe may still show fewer nodes for a moment.

**Cost.** For each recount that lacks a node, a node sends one small datagram to each of its siblings, or over each link if it has no parent or has a bridge. Strained nodes send none.

**Tests.** `fall_test.go` in `internal/protocol/rollcall`, whose three tests fail without the fix. `TestARestartOfAStripesCarriersLeavesNobodyOut` and `TestATotalThatLacksNobodyIsNotCountedAfresh` in `lab/faults` keep the cases as they first showed.
