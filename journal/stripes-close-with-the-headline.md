# Stripes close with the headline

**Found by** the review of 78fb152, which noticed that a test of this had been deleted.

**How it showed.** A third of 60 nodes were killed 150 ms after a close. The headline counted all 60, and the labelled metrics 40.

**Cause.** Stripes closed 0.3 s after the headline, because [an earlier engine](few-series.md#how-long-after-the-headline-stripes-close) did not always recover from starved hosts without that.

**Fix.** Only a node that is strained when an epoch begins keeps the lag. On the starved day that does no worse.

| Starved day, 100 series a node, 3 seeds | Whole epochs with the lag on all nodes | On strained nodes only |
| --- | --: | --: |
| `--cost 700us` | 19 of 24 | 21 of 24 |
| `--cost 30us --spike 150`, which strikes calm hosts | 21 of 24 | 21 of 24 |
| `--cold` | 21 of 24 | 21 of 24 |

**Rejected.** No lag on any node. The fleets of 25,000 real agents that held through an overload had it, and the simulator charges nothing for bytes.

**Still open.** The two are separate messages to different parents, so a crash can always fall between them. Only a headline that waited for its stripes could not be parted from them, and it would be as slow as they are.

**Cost.** No format changes. A node of an earlier release sends its stripes 0.3 s after its peers, so during an upgrade stripes may be revised more often.

**Tests.** `TestStripesLeaveANodeWithItsHeadline` in `lab/faults`. Its twin for strained nodes is expected to fail.
