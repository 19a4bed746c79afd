# Three OTLP faults that no agent can mend

**Found by** the review of 78fb152 (the first two), and a tester, on real agents (the third).

## Growth that comes late

A sender of 100 an epoch is silent for four epochs, and then reports 500. Or an agent stops while it holds 500 that were meant for the next five epochs.

Three things are wanted: a final answer never changes, acknowledged growth is counted, and no epoch holds more than its own. The four epochs are final before their 400 arrive, and each later epoch has 100 of its own.
So the 400 are in no epoch, or make some epoch too high. At a stop they could only go to a peer, whose later answers would then hold readings of a node that they do not count.

For a while such reports were [rejected](pacing-otlp.md#growth-that-comes-late). That kept every epoch low, but lost a Collector's whole queue after an outage, which is the very data that it had kept safe.
Now the growth is kept, and its epoch is flagged. No text calls a flagged figure a lower bound.

`TestLateGrowthMakesNoEpochTooHigh` checks the flags and the total, and is expected to fail on the ceiling.

## A lost part of a delta report

A Collector splits a report in two, and one request is lost. An SDK leaves out the deltas of a series that did not grow, so a sender whose other series were idle sends the same bytes, and for it the low figure is right.
OTLP numbers neither reports nor their parts. Flagging every series that is left out would flag a counter of errors for ever.

`TestALostPartOfADeltaReportIsFlagged` is expected to fail.

## A restart that does not look like one

A process with no `service.instance.id` restarts, and its first total of a small series is no lower than the old one's last. It may have counted all that anew, or be observing the same total, as a host's counters are.
Only the rise is sure to be growth, so the rest is left out and the epoch is flagged. The whole total counts if the new process has already reported without that series.

`TestAProcessThatOutgrowsItsPredecessorAtOnceLosesNothing` is expected to fail.
