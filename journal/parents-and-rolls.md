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

These runs are of 3c8fa02, and none broke a rule. A cell has one value for each of the seeds 7101, 7102 and 7103. Times are seconds at p99, and traffic is for one node in one epoch.

| 1,000 nodes, 16 epochs | Parents | First | Lag | Wait | Mean KB | Busiest KB | Datagrams |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Real day | 1 | 2.83, 2.84, 0.84 | 4.96, 2.04, 1.85 | 10.25, 7.51, 4.29 | 5.2, 5.0, 4.8 | 182, 111, 98 | 32, 30, 30 |
| | **2** | 0.96, 0.77, 0.71 | 5.19, 0.72, 1.86 | 10.49, 6.25, 3.12 | 7.1, 6.0, 5.8 | 423, 93, 91 | 38, 34, 34 |
| | 3 | 0.93, 0.79, 0.75 | 1.79, 1.95, 0.62 | 5.88, 6.25, 3.08 | 8.5, 8.5, 8.2 | 125, 166, 141 | 47, 45, 45 |
| Bad day | 1 | 2.45, 1.50, 0.81 | 2.21, 2.31, 2.33 | 2.45, 1.75, 1.15 | 4.6, 4.2, 4.3 | 120, 116, 97 | 27, 25, 26 |
| | **2** | 0.97, 0.74, 0.73 | 3.09, 1.01, 0.91 | 1.88, 1.08, 0.99 | 5.3, 5.1, 5.0 | 308, 95, 103 | 30, 29, 28 |
| | 3 | 2.48, 0.80, 0.82 | 0.77, 2.24, 2.76 | 2.49, 1.08, 1.56 | 7.2, 7.0, 7.2 | 295, 127, 121 | 38, 38, 37 |

Every epoch of those was whole. On the starved day, with 624 nodes and 8 epochs, each run lost only the epoch of the spike.

| Parents | Wait in the median of epochs 6 to 10 | Mean KB | Busiest KB | Datagrams |
| --- | --- | --- | --- | --- |
| 1 | 0.77, 0.91, 0.87 | 3.6, 3.6, 3.5 | 202, 140, 129 | 15, 14, 15 |
| **2** | 0.78, 0.75, 0.97 | 4.3, 4.2, 4.3 | 86, 71, 76 | 19, 20, 20 |
| 3 | 1.66, 1.44, 1.09 | 6.5, 6.0, 5.7 | 138, 107, 102 | 30, 28, 26 |

One parent is cheapest, but its first answer took 1.5 to 2.8 s in four runs of six. Two kept it under a second in all six, for about a fifth more bytes.
A third parent made the first answer no sooner, cost more again, and was the slowest on starved hosts.

These runs are short, and one slow epoch sets a p99. The lag varies more between seeds than between shapes, so they do not show which shape is best for latecomers. The engine was also tuned with two parents, which may favour them.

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
