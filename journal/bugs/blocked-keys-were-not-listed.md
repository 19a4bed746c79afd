# Blocked keys were not listed

**How it showed.** A tester's key with `rate: 0` or `quota: 0` got 429, and was in no list.

**The cause.** Its denials were not counted, and a report cannot state a limit of zero.

**The fix.** They are counted under a subject of their own, which the controller only lists. So a key that is unblocked has no debt. A gate counts 128 such keys an epoch and a list has the busiest 128, so that strangers at a limit that blocks by default crowd nothing out.

**Test.** `limit.TestBlockedKeysAreListedWithTheirDemand`.
