# A backfill that outran memory

A tester sent one agent dated requests of 20,000 series on four connections. It had 597 MB after a minute, and went on growing.

**Cause.** Pages of late writes were closed at 4 MiB, and queued for their sums with no bound. All the rows of one job also kept their decoded figures until the next.

**Fix.** Past 4 MiB of closed pages a dated write's receipt waits for up to 2 s, and past 16 MiB the write gets `"counted": false`. An ended row lets go of its figures once it is encoded, and large pages take turns with other heavy sums.

**Test.** `own.TestLateWritesThatOutrunTheirSumsAreSlowedAndThenTurnedAway`. The real agent peaked at 139 MB in four minutes, over 1,436 requests, on four shared cores.

**Cost.** A backfill goes no faster than one core adds it up.
