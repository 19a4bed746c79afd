# Two leads on connectors

**Found by** independent tests, as leads. Both were repeated on real agents, and neither lost a confirmed write.

**PromQL lacked a dated write that was 45 s old, with no warning.** Its date was in the present minute, which comes from live answers. Those have no dated writes, and windows without `end` lacked the same ones.
Three agents took such a write every 4 s. Those of a minute showed 26 to 30 s after its end, in PromQL and in windows alike.
Each live answer says whether any node took a dated write in its epoch. Now a query that reads this minute or the last one warns if any of their answers does. The first plan, to change only the manual, had overlooked that.
The cost is that the warning names no metric, so it stands on all recent queries of a fleet whose feeders date their writes. On three real agents it stood whenever a write was lacking, and ended about 70 s after the last. A restart raised none. Rules are as they were. The test is `promquery.TestAQueryOfTheNewestMinutesWarnsOfDatedWrites`.

**A scraped minute with a crash lacked `incomplete`.** Six of seven agents were killed and restarted, at different times around a minute's end. Each lost one or two epochs of its scraped counter, and of the eight short sums six were not flagged.
The lost epochs were those in which the node was down or sat out, and `incomplete` is about nodes that are counted. Each such minute had a lower `counted`, and the metric's `coverage` was 0. The flag comes only if the first scrape falls in an epoch that counts the node. The manual now says so.
