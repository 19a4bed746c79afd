# One parent, or several?

Every figure here is simulated, unless it is said to be from real agents.

## The problem

With rolls, a part may reach the root by any number of routes and still count once. So the number of parents is only a trade of bytes against time.

We had seen both ends on 25,000 real agents with pauses and crashes, in one run each.

| Engine | Parents | First, p99 | Datagrams a node |
| --- | --- | --- | --- |
| 49d829f | Three carriers | 1.0 to 1.7 s | 109 to 134 |
| A prototype with rolls | One | 1.9 to 4.8 s | 30 to 46 |

With one parent each death costs a timeout, and on dense hosts those are long. Quicker retries did not make the prototype faster, and it collapsed with them at 800 µs an event.
Three carriers hide a death with no timeout, but every part goes three times.

## The options

The number of parents is a field of `rollcall.Shape`, so all three run the same code: `peerstat-lab bench --engine rollcall:1,20,3`, and likewise with 2 and 3.

## What was chosen

The headline has two parents, so either may die at any moment and cost no timeout. The second is used only where it saves time:

- Both get the first offer. Only the *lead* gives the total back, and the *standby* does so only if the lead may have failed.
- Latecomers go by one parent (5c80476). They can afford a timeout, and two parents add them up in different batches, which overlap.
- Stripes have one parent, since they have bytes to save and seconds to spare. So has [a large headline](narrow-links-on-rolls.md).

## Wrong guesses

- **That a waiting child should tell its parents so.** These keepalives overloaded the root's region. A parent now waits by the child's height in the tree, and a late node is slower to call a peer silent (3a58e65).
  On the starved day at 800 µs an event, whole epochs went from 0 of 80 to 72 of 80.
- **That any nodes of the root's region would do as gateways.** They coincided with the carriers of cells, so the same nodes did both jobs. Gateways are now drawn from those least likely to carry a cell, and no node carries two levels.
- **That a candidate which has answered once is live.** Whatever takes a node's parents may have taken those candidates too. A node that loses its last parent now probes them afresh.
- **That it is enough to ask once for nodes apart.** Two parents' parts can overlap, and the nodes that are left over must be asked for apart. Asking only once stranded some of them.
- **That a narrower tree would spare the busiest node.** With a third of the fleet stalled, cells of 12 with a stride of 3, 12 with 2, and 10 with 2 did not lower its bytes, which were 130 to 185 KB. Cells of 20 with a stride of 3 stayed.
