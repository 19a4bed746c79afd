# Minutes that were owed to nobody

## After a crash and a start with no uplink

**Found by** a tester, on real agents.

**How it showed.** A site's only node crashed, started while cut off, stopped, and started again. The minute of the crash stayed owed, and named nobody.

**Cause.** The second process had to cover the vacant ids of the rebuilt pages. It saved that duty only once it had joined, and its clean stop hid the crash from the third.

**Fix.** It saves that as it starts.

**Test.** `faults.TestASitesMinuteTurnsFinalAfterACrashAndAStartWithNoUplink`.

**Cost.** One small write after a crash.

## In a region that is no longer expected

**Found by** the schedules that are judged by receipts, in 3 of 120.

**Cause.** The region's last nodes went before a quorum let them cover its vacant ids. Windows named a region only while answers expected it.

**Fix.** They name any region in which no node runs, and `forget --region` ends the wait.

**Test.** `faults.TestRandomSchedulesAreTrueToTheirReceipts`.
