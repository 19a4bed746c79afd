# Equal deltas were dropped as retries, with no flag

**Found by** a tester, on real agents behind a real Collector. Its StatsD receiver sends one request for each source address, all with one empty resource and the same dates, so 12 of 229 events were counted. Its `count` connector dates a batch by its log lines, and a third of those dated to the second were lost.

A delta that has been seen before is a retry, and counts once. That was flagged only if the sender had sent unequal points with the same dates and a span.

Now it is flagged, with the problem `otlp_doubt`, unless it is surely a retry: its resource has a `service.instance.id` and no sign of a second process, and it covers a span or has a date finer than a millisecond.

**Still open.** The points are still not counted. Two sources that each count 1, and one source whose reply was lost, send the same two requests, and need 2 and 1.
The time between them, and their connection, were considered as a sign. An SDK waits a second or more, but a proxy tries again at once, on any connection of its pool. Counting those would break the promise that a retry counts once.

**Tests.** `TestAnEqualDeltaIsDoubtedUnlessItsProcessHasAnID` and `TestAnEqualDeltaOfOneInstantIsDoubtedIfItsDateIsRound`. `TestEqualDeltasOfTwoProcessesBothCount` is expected to fail.

**Cost.** A true retry from a sender with no id flags its metrics for one interval.
