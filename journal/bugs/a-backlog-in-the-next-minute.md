# A follower's backlog seemed lost, and was in the next minute

`TestAFollowerResumesThroughKillsAndRotations` failed once, with 4,010 of 4,320 lines in its window.

The first guesses were a kill before the first position was synced, and a rotation while a backlog was held. Both were wrong.
The test writes 396 lines a second, so 310 lines are the 800 ms for which its last round leaves the log unread. The last agent started at 15:49:59.05 and sat out that second.
So the backlog counted in the epoch of 15:50:00, flagged, as the manual says. The test had fixed its window's end at 15:50:00 as soon as it had started the last follower. That fails about one run in sixty.

The window's end now moves on with the clock, and `TestABacklogThatCrossesTheEndOfAMinuteCountsOnce` starts the agent in second 59 on purpose.

The product could instead put a short backlog in its own minute. But such lines would then only settle, so every restart of an agent would take them from live answers and from `peerstat_fleet_total`.
And lines with no date have no minute of their own.

That stays **open**, and no fix has been built. OTLP's [late growth](../late-growth.md) has the cure: a dated write for windows, and a copy for totals. But a follower writes through the HTTP API, which has no such copy, and the two would need one number and one position.
`logfeed.TestAShortBacklogKeepsItsOwnMinute` is expected to fail. A line of an epoch's last half second may also count in the next, with no flag, which has no test.
