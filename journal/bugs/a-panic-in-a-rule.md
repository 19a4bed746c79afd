# A panic in a rule would have ended the agent

**Found by** the check that opened this round, by reading.

Prometheus's engine recovers only inside its evaluation. A panic while a rule's query was prepared, or in the goroutines that read any query's rows, would have ended the agent, and then each next sender. No input is known that causes one.

Each is now the error of its rule or query.

The test is `alert.TestAPanicInARuleIsItsError`.
