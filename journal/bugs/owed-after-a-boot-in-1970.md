# Owed after a boot in 1970

**Found by** an independent test of the clock promises, on six real agents. e10c37fd does it too.

**How it showed.** All nodes ended together, started with their clocks at 1970 or 35 days behind, and were set right 45 s later. No write was lost, but the minutes of the outage stayed owed, in 6 fleets of 6. With clocks 4.6 days behind they turned final.
A cut-off site that was years off also said `partial` 2 of 2 for a fleet of six. A clock at 1970 is reported as 110,968 hours ahead.

**Cause.** The tester guessed right. A node makes up for the epochs since its last close, and that was now weeks ago. `amendment.eachRow` covers nothing across such a gap, so that a clock which is far ahead does not fill its past.

**Fix.** After a gap of over eight days, a node that has closed an epoch within the last eight goes on from that one (`attendance.resume`).

**Test.** `faults.TestMinutesAreFinalAfterABootWithClocksWeeksBehind`, which was expected to fail before. **Cost.** None.
