# A new `per` kept the old use

**How it showed.** A tester reloaded a daily quota as an hourly one in the day's last hour. The day's use counted against the hour.

**The cause.** The ledger names a period by its end.

**It is open.** The fix that we tried [refilled spent quotas](a-new-per-refilled-a-spent-quota.md), and was undone.

**Test.** `limit.TestAnotherPerBeginsFromZero`, which is expected to fail.
