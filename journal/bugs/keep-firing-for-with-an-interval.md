# keep_firing_for ended early in a group with an interval

**Found by** the check that opened this round, on real agents.

It ran from the last evaluation that held, so it could be over by the next. It now runs from the first that does not hold, as in Prometheus. That epoch is a new field in the senders' notes, which earlier releases skip.

The test is `alert.TestKeepFiringForRunsFromTheFirstEvaluationThatDoesNotHold`.
