# Workers that slept lost their rate

**How it showed.** A tester's lone worker, which sleeps for 30 s when denied, got 0.3 to 0.4 of its rate. With 60 s it got 0.11. In 0.2.0 they got 1.0 and 0.83.

**The cause.** The pressure fell only in an epoch with a denial, and never below one denial an epoch. And what the worker did not use in its sleep was lost.

**The fix.** Silence after under four denials is taken for sleep, and lowers the pressure. That alone gave 0.58 to 0.77 for sleeps of 10 to 60 s. Such a key may also save up to six more epochs' worth, which gives 0.83 for sleeps of 10 s, and 0.92 to 1.00 for 30 and 60 s. A flood can pose as a sleeper, so a key that owes over an epoch's worth is held as if it ignored denials.

**What failed first.** `limit.TestARateHoldsHoweverClientsTakeADenial` then failed with 6 seeds of 36, against none before. A worker that backs off passed for a sleeper, so the epoch of the denials must now have admissions too. And a key that had calmed down saved up like one, and its next flood passed for 24 s. That cost the sleeps of 10 s their 1.0. One seed of 36 still fails, on a lone worker that heeds `Retry-After`.

**What is left.** A minute of such a worker turns on one or two denials, and is 0 to 2 times the rate.

**Tests.** `limit.TestWorkersThatSleepLongGetTheirRateOverTime` and `limit.TestAFloodGainsNothingByPassingForASleeper`.
