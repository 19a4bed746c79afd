# StatsD miscounted where a colon met tags in the name

**Found by** a tester, on a real agent. `users,peer=db:5432,route=r1:ann|s` gave 30 distinct users for 3. `request_ms,env=prod:32:41:7|ms` gave 1 observation of 3. Neither was flagged.

**Cause.** A set's name ended at the first colon, and any other with tags in it at the last.

**Fix.** A line in which either may be right is refused and flagged, as one without tags already was. These are still read: tags in brackets, a member that is an IP address, and a last tag that ends in a port, an IPv6 address or no number.

**Test.** Four cases of `statsd.TestLines`.

**Cost.** A set with tags in its name and members such as `id:7` is refused, though it was read rightly. Its tags must go after `|#`. Two packed values of which the first looks like a port still pass for a tag's port and one value.
