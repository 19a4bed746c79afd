# An `@` inside a subquery was read at a wrong time

**Found by** an independent test of PromQL, as nested subqueries with `@` that gave nothing.

**Cause.** The first guess was the times for which this storage makes samples. But Prometheus's engine gave nothing on a plain list of samples too, or the value of another time.
It turns each `@` into an offset, and works that out anew inside a subquery only if the subquery's first step differs from that of what encloses it. Where the two are equal, a subquery's own `@` or offset shifts every `@` inside.

**Fix.** Such a query gets 400, and the cause. The check follows the engine's steps, so other queries of that shape still work. To refuse them all would have been shorter, but `(x - x @ start())[1h:] @ end()` has a use.
The offsets cannot be mended from outside, since the engine sets them as it runs.

**Measured.** Random queries of one or two subqueries were compared with the engine on a plain list of samples. Before, 7 of 1,500 differed, and more were empty on both. After, 117 of 12,000 were refused, and the others agreed and had every step.

**Cost.** A query of that shape may be refused at some times and not at others.

**Test.** `promquery.TestAnAtThatTheEngineWouldMisplaceIsRefused`.
