# StatsD refused counters whose last tag ended in a number

**Found by** a tester, after [the fix for colons](a-colon-beside-tags-in-a-name.md). `hits,image=redis:7:1|c` and `hits,peer=mail:587:1|c` were refused, which be262857 counted. And `users,peer=2001:db8::1:41|s` still gave 30 users for 3, with no flag.

**Cause.** Any number but a usual port might have been a packed value, though the manual has packed values only for distributions. `db8::1:41` passed for a member that is an address.

**Fix.** With tags in its name, a counter's or a gauge's value is its last number again. A set's line is refused if its last tag could be an address too.

**Test.** Two cases of `statsd.TestLines`.

**Cost.** `hits,env=prod:2:3|c` counts 3, as in be262857. A distribution with such a tag stays refused, since the other choice loses packed values with no flag. One whose first of two values looks like a port is still misread: `statsd.TestAPackedValueIsNotTakenForALastTagsPort`.
