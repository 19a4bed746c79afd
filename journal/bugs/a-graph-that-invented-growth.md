# A graph invented growth

**Found by** the check that opened this round, on real agents.

A graph of `increase` ended on 7,000, where 6,000 were ever written. With a step off the epoch, its points differed from the instant queries.

The storage gave the engine a sample at each end of each range, and carried the last pace on past the newest answer. All the ranges of a graph shared one rising series, so they could not each end on their own close. A range that is held back would begin below the end of an earlier one, which is a reset.

Now the storage works out `rate` and `increase` of counters itself, for each step, and the engine passes the result on. The pace, the common lag and the extrapolated millisecond are gone.

The cost: where the step is no multiple of the epoch, adjacent ranges no longer meet exactly.

The test is `promquery.TestEachPointOfAGraphIsTheInstantQueryAtItsTime`. `TestARateHasEveryStepOfASubquery` checks that the storage and the engine agree on the steps.
