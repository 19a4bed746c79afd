# StatsD lines were judged by earlier ones

**Found by** a tester, on a real agent, in [the fix for addresses after tags](an-address-after-a-tag.md).

- After one refused `t,url=http://printer:631:7|ms`, every `t,url=http://api:8080:7|ms` was refused for good: 0 of 10.
- After `t,host=shop:2001:db8::1|s`, the port of `t,host=shop:2053:2001:db8::1|s` joined the member: 20 distinct for 10, with no flag.
- `2607:fea8:1:2::1` was refused as a series' first member.

**Cause.** Two marks, which never expired, let one line decide how later ones were read. And the ranges in use were drawn so widely that `2053::` and `fea8::` were in them.

**Fix.** Both marks are deleted. The ranges are those that IANA has given out, with room to grow, so few lines have two readings. Those are refused and flagged.

An expiry for the first mark was weighed. `peer=mail:587:7` beside `peer=mail:443:7` has the bytes of packed values, so it would still have stopped healthy series.

**Test.** Three cases of `statsd.TestLines`.

**Cost.** With tags in the name, an address such as `2804:2a00::1` is always refused: it has `::`, its first group is decimal, and its second is one of the 582 (of 65,536) that begin a range. `t,env=prod:1500:7|ms` again passes for a port even after a line of that series was refused, which is the open bug of `statsd.TestAPackedValueIsNotTakenForALastTagsPort`.
