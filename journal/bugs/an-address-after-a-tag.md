# StatsD mistook where a tag ended and an IPv6 member began

**Found by** a tester, on a real agent. `users,host=shop.example:443:2001:db8::1|s` put the port in the member, and 3 users counted as 6. `users,status=200:2001:db8:85a3:8d3:1319:8a2e:370:1|s` was refused, which 0.2.0 counted.

**Cause.** With one group more or less, an address is often still well formed, and form was all that was checked.

**Fix.** The reading wins whose address is in a range that hosts use. `443:2001:db8::1` is in none, so that line is refused and flagged. `2804:29b8::1` may be either, and counts once the same name and tags have come in a line that leaves no doubt.

Likewise, `t,env=prod:1500:7|ms` is refused once `t,env=prod` has come with what may be packed values.

**Test.** Four cases of `statsd.TestLines`.

**Cost.** A short address such as `2804:29b8::1` is refused if it is the first member with its tags. A port before an address is never taken for the tag's, since the member may be `443:2001:db8::1`, as of an id and an address.

Both rules that went by earlier lines [have since been deleted](statsd-lines-judged-by-earlier-ones.md).

## What stays open

A client that has only ever packed two values, of which the first looks like a port, sends the bytes of one whose tag has a port: `statsd.TestAPackedValueIsNotTakenForALastTagsPort`. A line with one value is no evidence, since `host=shop` and `host=shop:443` stand side by side in healthy input.
