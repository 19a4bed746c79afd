# Revisions that waited for a token

**Found by** runs of real agents. Among 100,000, one or two nodes ended some epochs on an earlier answer. Among 10,000, eight did after a cut had healed, in an epoch of nearly eight versions.

**How it showed.** Those were only the nodes that crashed at the next close. Traces had 100 to 200 nodes in each epoch that lacked the last revision until they checked in at 7 s, and up to 16 until 10 s.

**Causes.**

1. A parent on a busy host has eight datagrams for each child, and gains one in 3 s. Five versions and their retries used them up, so the last waited. The child's check did not help, since the parent knew already.
2. A child that a burst of loss had silenced was probed twice for each new total, and then never again.

**Fix.** A link gets back the datagram of a total that is acknowledged, since the root decides how many there are. A silent child that lacks the total is probed again every 1.5 s.

| Nodes that got the last revision late | Before | After |
| --- | --: | --: |
| Dense day, 2,500 nodes, seeds 1 to 4: over 1.5 s after it was made, of 70,790 | 123 | 37 |
| 100,000 real agents, one run each: after 6.5 s, in an epoch whose last was made by 5 s | About 100 to 270 | 0 to 4 |

The real runs differ in other changes too. The run of 10,000 left no traces, so its cause is inferred. Four simulated dense days with such a cut ended whole in all 16 epochs after the fix.

A spike's epoch on the starved day was not whole in 7 of 16 fleets before, and in 8 of 48 after, so that known issue stays.

**Cost.** The starved day sent 20.1 datagrams a node, against 20.0.

**Tests.** `link.TestAcknowledgedTimelyMessagesLeaveAStarvedLinkItsBudget` and `faults.TestALeafGetsTheRevisionThatABurstOfLossKeptFromIt`.
