# A safe rate needed the minutes before its range

**Found by** a run of 10,000 agents. In a fleet that was minutes old, safe PromQL reads failed for 50 s after a cut had healed.

**The cause.** A rate looks five minutes before its range, for quiet counters. Those minutes lay before the fleet began, and just after a cut a minute with no rows may be a stand-in's, so the whole read of the history failed.

**The fix.** Those minutes are read apart, and a query does not fail for want of them: they can only add series whose rate is 0. Excusing the gaps in `past.ReadSteps` was rejected, since a backfill may lie in them.

**Test.** `promquery.TestASafeRateNeedsOnlyTheHistoryOfItsRange`. The run of 10,000 agents was not repeated.

**Cost.** One more read of the history, beside the other. A safe query with a pattern for `metric` still needs those minutes.
