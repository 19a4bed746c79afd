# A new `per` kept the old use

**How it showed.** A tester reloaded a daily quota as an hourly one in the day's last hour. The day's use counted against the hour.

**The cause.** The ledger names a period by its end.

**The fix.** It also has [the length of the first period](../a-sum-for-each-root.md#a-periods-start) with each end, and another is counted apart.

**The cost.** One more look-up in each decision on a quota, and one account for each limit.

**What is left.** Until such a period ends, 0.2.0 counts it with the first, so old and new nodes count apart. The first period is noted at a request, so a change of `per` that comes with the upgrade keeps the old use.

**Tests.** `limit.TestAnotherPerBeginsFromZero` and `limit.TestEachPerKeepsItsOwnUseThroughReloadsAndRestarts`.
