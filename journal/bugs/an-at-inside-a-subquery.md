# An `@` inside a subquery was read at a wrong time

**Found by** an independent test of PromQL, as nested subqueries with `@` that gave nothing.

**Cause.** The first guess was the times for which this storage makes samples. But Prometheus's engine gave nothing on a plain list of samples too, or the value of another time.
It turns each `@` into an offset, and works that out anew inside a subquery only if the subquery's first step differs from that of what encloses it. Where the two are equal, a subquery's own `@` or offset shifts every `@` inside.

**Fix.** Such a query gets 400, and the cause. The check follows the engine's steps, so other queries of that shape still work. To refuse them all would have been shorter, but `(x - x @ start())[1h:] @ end()` has a use.
The offsets cannot be mended from outside, since the engine sets them as it runs.

**Measured.** Random queries of one or two subqueries were compared with the engine on a plain list of samples. Before, 7 of 1,500 differed, and more were empty on both. After, 117 of 12,000 were refused, and the others agreed and had every step.

**Cost.** A query of that shape may be refused at some times and not at others.

**It refuses some right queries.** An independent test of the connectors ran 13,125 random queries on real agents, against an evaluator of its own and Prometheus 2.42. None gave a wrong result, and 690 were refused. The build before was wrong on 593 of those, and right on 97.
One is `sum_over_time(sum_over_time((X @ start())[10s:2s] offset 2s)[15s:10s] @ end())`, over 10 s that end on a multiple of 10. The check refuses if any subquery on the path matches, though a deeper one may have the engine work the offsets out anew. That was read in the code, and not proved for all 97.
We keep the refusal: it names its cause, and a narrower check that erred would give wrong figures. The manual had said that only queries which would be wrong get 400, and now says which do.

**Test.** `promquery.TestAnAtThatTheEngineWouldMisplaceIsRefused`.
