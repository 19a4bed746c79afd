# Stripes close with the headline

**Found by** the review of 78fb152, which noticed that a test of this had been deleted.

**How it showed.** A third of 60 nodes were killed 150 ms after a close. The headline counted all 60, and the labelled metrics 40.

**Cause.** Stripes closed 0.3 s after the headline, because [an earlier engine](../few-series.md#how-long-after-the-headline-stripes-close) did not always recover from starved hosts without that.

**Fix.** Only a node that is strained when an epoch begins keeps the lag. On the starved day that does no worse.

| Starved day, 100 series a node, 3 seeds | Whole epochs with the lag on all nodes | On strained nodes only |
| --- | --: | --: |
| `--cost 700us` | 19 of 24 | 21 of 24 |
| `--cost 30us --spike 150`, which strikes calm hosts | 21 of 24 | 21 of 24 |
| `--cold` | 21 of 24 | 21 of 24 |

**Rejected.** No lag on any node. The fleets of 25,000 real agents that held through an overload had it, and the simulator charges nothing for bytes.

**Still open.** The two are separate messages to different parents, so a crash can always fall between them. Only a headline that waited for its stripes could not be parted from them, and it would be as slow as they are.

**Tried since: a deposit.** At each close a node gave its whole summary to some neighbours, who adopted it as they do at a stop. The table has ten strained fleets of 60, a third of which crash 150 ms after the close.

| Neighbours | Fleets whose stripe lacks nodes | Nodes that it lacks | Bytes a node sends in the epoch |
| --: | --: | --: | --: |
| 0 | 10 | 20 | 4,200 |
| 1 | 10 | 3 to 13 | 6,800 |
| 3 | 4 | 1 or 2 | 11,700 |

It nearly triples the traffic of every epoch, for a window that is widest on hosts that have no CPU for it. And it does not close the window, since the neighbours can crash too.

**Tried since: two parents for stripes,** as the headline has, so that one lost datagram holds up neither. At 0.5% loss that took the short fleets from 3 of 60 to none with one stripe, and from 18 to 10 with many.
It raised a node's bytes from 7.7 to 11.8 KB an epoch, with 200 nodes of 100 series each, and does nothing for a strained node's lag. It was not kept, since every epoch would pay for it and the loss would remain.

**Why no rule closes it.** Some node gets the headline's part of a node and not its stripes, or else every node would carry all the series. Let all that have the stripes crash, and that one live. The stripes are then gone, and the headline has the node.
To count the headline afresh without it throws confirmed readings away, and a crash in that recount parts the two again. What is left is to refuse labelled metrics that count other nodes, which would withhold figures that are right for their stated `counted`.

**Cost.** No format changes. A node of an earlier release sends its stripes 0.3 s after its peers, so during an upgrade stripes may be revised more often.

**Tests.** `TestStripesLeaveANodeWithItsHeadline` in `lab/faults`. It has no loss: at 0.5% a lost datagram held a stripe on a node that then crashed in 3 of 90 fleets. That twin, and the one for strained nodes, are expected to fail.
Loss is not the only cause: with none, the case of many stripes still fails on 8 of 30 other seeds. The twin has both cases.
