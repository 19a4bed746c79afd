# A sender with two timers, and other first reports

**Found by** a tester, on real agents.

## How it showed

One resource had a gauge every 5 s and a sum every 60 s, as a Collector with two receivers does. After a restart of the agent, epochs read 100 for 200 with no flag. After a crash the sum's whole total was added again, and with no fault its first report went into one epoch.

Two more cases turned on a first report. A stop or a crash just after a process's first report left the epochs that it was meant for short and unflagged.
And old workers with one resource never got their gauges right: 250 for 1,000, flagged for good.

## The cause

A sender had one interval, so every report of the gauge passed for a report without the sum. A series with only one point took that interval, or one epoch, and was forgotten before its second came.
Only a sender that had reported twice was missed, and the note on disk was written only at the fill.

## The fix

- A sender has a quickest and a slowest timer. Deltas on a slower timer are idle only once their own report is overdue, and flags last for the slowest.
- A new metric that does not come in a report of the others was absent only if the sender has been heard for over a minute, and over its slowest timer. Its first span is a guess, and is flagged.
- A series whose interval is not known is kept as if it were a minute.
- A stop flags the epochs whose growth it pays out early. Growth that has to wait is noted on disk at once, at most once a second.

`TestAQuickMetricSaysNothingOfASlowOneOfItsSender`, `TestTheEpochsOfAFirstReportAreFlaggedAfterARestart` and `TestOldWorkersWithOneResourceAllGiveTheirGauges` show the bugs.

## The cost

A gauge's or a total's series that is sent once and then left out is missed for three minutes. A slow metric of a sender with two timers is flagged once when it first falls idle.
