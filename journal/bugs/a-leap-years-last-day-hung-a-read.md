# A leap year's last day hung a read

**Found by** a tester, with `month=2024-12&tz=Europe/Berlin`. The read never ended, and spun a core after its client had gone. From December 2028 a monthly quota would have done so under its lock.

**The cause.** `calendar.StartOfDay` walked from one change of the clocks to the next with `Time.ZoneBounds`. Where a zone gives its changes as a rule, as all of Go's built-in ones do, that also reports the ends of years, and takes every year for 365 days. On the 366th the bound lay in the past, so the walk stood still. The same false bounds cut an hour in two at the turn of the year in zones such as Adelaide's.

**The fix.** The calendar goes only by offsets, and finds a change by bisection. It has no open loop left. Adding a day to the wrong bound would have ended the hang, but not the split hours.

**Test.** `calendar.TestPeriodsOfEveryZoneFollowItsClocks` follows every zone, by Go's rules and the host's, through each change and each turn of the year up to 2045.

**Cost.** None, but for 17 more look-ups on a day whose clocks change just before midnight.
