# A new `per` refilled a spent quota

**How it showed.** A tester changed `per` in a day's last hour, and spent a quota. The key got all of it again when a cut healed, at a rollback to 0.2.0, and at the next upgrade.

**The cause.** The fix for [a new `per` that kept the old use](a-new-per-kept-the-old-use.md) counted the second period under a shifted end. The ledger noted the first period's length, and merged it by the higher, so at a heal the longest became the first and every key's account moved. And 0.2.0 never looks under a shifted end.

**The fix.** That change is undone. A mark for each length would have mended the heal, but not the rollback.

**The cost.** The older fault is back: periods that end together share their use. It denies a key early, and only until they end, which is the lesser harm.

**Tests.** `limit.TestAQuotaSpentAfterANewPerStaysSpentAtAHeal` and `limit.TestAQuotaSpentAfterANewPerStaysSpentAtARollback`.
