# Owed after a boot in 1970

**Found by** an independent test of the clock promises, on six real agents. e10c37fd does it too.

**How it showed.** All nodes ended together, started with their clocks at 1970 or 35 days behind, and were set right 45 s later. No write was lost, but the minutes of the outage stayed owed, in 6 fleets of 6. With clocks 4.6 days behind they turned final.
A cut-off site that was years off also said `partial` 2 of 2 for a fleet of six. A clock at 1970 is reported as 110,968 hours ahead.

**Cause.** It is not traced. The tester suspects `amendment.eachRow`, which covers nothing across a gap of over 16 days.

**It is open,** and no fix was tried. `faults.TestMinutesAreFinalAfterABootWithClocksWeeksBehind` is expected to fail.
