# Distributions that folded under their ceiling

A benchmark of roll-ups showed it: 19,800 series of one distribution folded in a sum, though 20,000 are to stay exact.

**Cause.** A sketch that would be too coarse in 720 bytes was left as it was, if it had up to 1,950. About 200 to 240 readings of full precision do that. With so many in each of 17,000 series, a sum passed its 32 MB, and the metric folded for the rest of the hour.

**Fix.** Before any metric folds for its size or its memory, such sketches are pruned to 1,200 bytes, as far as their error targets allow.

**Test.** `summary.TestTheCeilingOnMemoryAdmitsFullCountersAndDistributionsTogether`.

**Cost.** Those sums prune twice, and their quantiles are no longer exact.
