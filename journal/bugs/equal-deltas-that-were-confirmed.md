# Equal deltas were both confirmed

**Found by** a review of the manual's limits.

Two sources with one resource send deltas with the same dates and value. That is byte for byte a retry, so one counts. Both got a plain 200.

The reply now rejects the second wherever the metric was flagged for it. A true retry from a sender with no id is rejected too, though its first try counts. With a `service.instance.id` a retry still gets a plain 200.

The test is `otlp.TestAnEqualDeltaIsRejectedUnlessItIsSurelyARetry`.
