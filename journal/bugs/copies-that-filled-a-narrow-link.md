# Copies that filled a narrow link

**Found by** `TestNarrowLinksMakeAnswersLateAndNodesSendNoMore`, once [a keeper had moved abroad](../where-a-sites-rows-are-kept.md).

**How it showed.** With 216 metrics at 2 Mbit/s, a distant node had no answer by the deadline in 4 of 8 draws. Before that change it was 1 of 6, so the test had passed by its draw. With settlement switched off it was 0 of 8.

**Cause.** Each epoch's row went to two peers, which took 92 KB a node beside the live answer's 124.

| On a narrow link | Settlement, KB | Draws with a node that has no answer |
| --- | --: | --- |
| No spare copies | 90 | 2 of 6 |
| The first keeper does not pass an open minute on | 121 | 4 of 4 |
| Both | 69 | 0 of 6 |
| **The second, and spare copies only until one peer has the row** | 69 | 1 of 16 |
| Settlement yields, as on a busy host | 40 | 0 of 6 |

The second was our first guess. Rows then lacked a copy, and spares went to the peers last heard, which are the tree's parents. The third and the last would delay a write's first copy, so we took the fourth.

**Cost.** On a narrow link an open minute has one copy beside its maker's, which may be in the same region. The others come when the minute ends.

**Still open.** Answers there take up to 14.4 s, so some draws still fail. [Narrow links](queues-and-narrow-links.md) has the rest.
