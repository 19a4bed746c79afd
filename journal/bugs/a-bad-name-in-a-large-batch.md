# One bad name flagged all of a recorder's metrics

**Found by** an independent test of the clients, on real agents.

A program with 70 counters began one named `cache hits`, and all 70 were `incomplete` in that epoch. With 60, none was.

**Cause.** In a batch of over 64 requests the recorder joins metrics that the agent has yet to take, and a refusal flags all that a body names.

**Fix.** It checks the names of such a metric and its labels by the agent's own rule, now in package `naming`, and sends a bad one by itself.
A new name that is refused for want of room still flags those beside it, once.

An independent test of the connectors then got the same from a counter with 70 labels, or with 20 values of 250 bytes. Such a series now goes by itself too, even if its metric has been taken before. The recorder does not leave it out, since the agent may drop labels and take it.

**Tests.** `recorder.TestABadNameIsJoinedToNoOtherMetric` and `recorder.TestASeriesWithTooManyLabelsIsJoinedToNoOtherMetric`.
