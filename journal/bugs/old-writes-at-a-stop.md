# Old writes at a stop

**Found by** the check that opened this round, on real agents.

**How it showed.** A write dated eight hours back was confirmed, and the agent left. Windows had 0 of 100, after exit status 0 and `handed_over`.

**The cause.** Peers refuse a minute of over six hours ago, and take only its hour. The sender took their reply for delivery, and a stopping node made no hours. Expiry counted as delivery too, so the log of a node that was cut off dropped such a minute.

**The fix.** A reply says nothing of a row that the peer may find too old. Such a minute is taken when its hour is. A stopping node makes those hours, and waits for them.

**Its cost.** One more exchange in a stop that has such writes. A node that is cut off keeps minutes in its log for up to eight days, and not six hours.

**Tests.** `TestAStopPassesOnWritesWhoseMinutesHaveExpired` and `TestTheLogKeepsAnExpiredMinuteUntilItsHourIsTaken`.
