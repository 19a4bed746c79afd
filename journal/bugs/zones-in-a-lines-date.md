# The zone in a line's date was ignored

**Found by** the check that opened this round, by reading. A tester showed it on real agents: a backlog's minutes read 15, 0 and 0 for 15, 294 and 296.

**Cause.** The pattern for dates ended before a zone that followed a decimal comma, had only hours, or was written `UTC` or `GMT`. The time was then taken as local.

**Fix.** It reads those too. Other abbreviations, such as `CET`, still mean local time, since many are ambiguous.

**Test.** `TestADatesZoneIsObeyedInEverySpelling`.

**A tester then found** that the fix read `GMT+8` as UTC. Hours of one digit are now read too.
