# Deltas that counted twice, or not at all

**Found by** a tester, on real agents.

A delta got 200, its agent stopped for 22 s, and the report was sent again: the window read 200 for 100. The hashes of the points that had been taken were saved only with the running totals, which are good for two epochs.
They are safe at any age, so the last note of the senders now has them too. That writes up to 5 MB a second time at a stop.

After a crash the hashes are gone. Rejecting every point that is older than the process would lose a Collector's whole queue, to guard against a reply that was lost just before the crash. Such a point is taken, and its epoch is flagged.

Two pods' equal points came in one request, under resources that a Collector had made equal, and read 100 for 200. Equal points were numbered within one metric's message. They are now numbered within the request.
The tester then pointed out that a Collector sends the same bytes when it batches a report with its own retry, so that fix could count one twice. Such points both count, and are flagged.

Four workers with one resource and aligned dates now and then sent equal points in separate requests, and epochs read as little as 50% with no flag. Such a point still counts once,
but is flagged once the sender has shown unequal points with the same dates. `TestAnEqualDeltaIsFlaggedWhereWorkersAreKnownToShareTheirDates` shows it.

`TestARepeatIsKnownAfterAStopThatIsTooLongForTheTotals` and a case of `TestSeriesInEveryEncoding` show them.
