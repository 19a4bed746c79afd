# Three OTLP faults, and how much of each can be mended

**Found by** the review of 78fb152 (the first two), and a tester, on real agents (the third). A second look mended parts of the last two.

## Growth that comes late

A sender of 100 an epoch is silent for four epochs, and then reports 500. Or an agent stops while it holds 500 that were meant for the next five epochs.

Three things are wanted: a final answer never changes, acknowledged growth is counted, and no epoch holds more than its own. The four epochs are final before their 400 arrive, and each later epoch has 100 of its own.
So the 400 are in no epoch, or make some epoch too high. Holding answers back would only move the limit, since a gap can outlast any wait. Refusing the report loses the growth, since its sender has no other place for it.
At a stop it could only go to a peer, whose later answers would then hold readings of a node that they do not count, or to a next process that may never start.

For a while such reports were [rejected](../pacing-otlp.md#growth-that-comes-late). That kept every epoch low, but lost a Collector's whole queue after an outage, which is the very data that it had kept safe.
Now the growth is kept, and its epoch is flagged. No text calls a flagged figure a lower bound.

`TestLateGrowthMakesNoEpochTooHigh` checks the flags and the total, and is expected to fail on the ceiling.

## A lost part of a delta report

A Collector splits a report in two, and one request is lost or late. An SDK leaves out the deltas of a series that did not grow, so a sender whose other series were idle sends the same bytes. OTLP numbers neither reports nor their parts.

That shows only that the two must be treated alike. Both can be flagged, where idleness is rare. So a report is now doubted if it falls short of the one before by over 5%, for want of series that were busy.
A first version asked only that such series be absent, and flagged traffic that had moved to another route. A second took two reports in a row for busy, and flagged a bursty counter.
A tester broke the third with a counter of bytes, which one request made busy: it was flagged in one epoch of seven. So a sum must now be steady too (`TestAFewLargeDeltasAreNoBusySeries`).
The same tester lost a part just after a clean restart, and got 1,000 for 2,000 with no flag, since the new process had forgotten which series were busy. It now goes by their saved last values (`TestALostPartOfADeltaReportIsFlaggedSoonAfterARestart`).

What is left is a part whose series are quiet, bursty or new, or whose loss is hidden by a rise in the others. Honest senders leave such series out of most reports, so a flag for them would never clear.

**The cost.** When busy series do fall idle, one interval is flagged.

`TestALostOrLatePartOfABusyDeltaReportIsFlagged` shows the fix. `TestALostPartOfAQuietDeltaReportIsFlagged` is expected to fail.

## A restart that does not look like one

A process with no `service.instance.id` restarts, and its first total of a series is 100, where the old one's last was 20. If it counts for itself, the growth is 100. If it observes a total that outlives it, as a host's counters do, the growth is 80.
A point does not say which kind of instrument made it, and one process may have both, so neither its other series nor its later points tell. Only the rise is counted, and the epoch is flagged.

The whole total does count if the new process has already reported without that series, or if a bucket of a histogram has fallen, which no old total's can.
That last case used to lose all of the first report (`TestAHistogramWithANewStartAndALowerBucketHasBegunAnew`).

`TestAProcessThatOutgrowsItsPredecessorAtOnceLosesNothing` is expected to fail.
