# A sum kept every series that passed through it

**Found by** the check that opened this round, on real agents.

With 6,000 series an epoch among a million customers, the shipped burn-rate rule failed as too large, and never fired at 50% errors.

A query remembered where each series of the input goes, and charged that to its 16 MiB. Now it remembers one for each series of the result, and 4,096 others. The rest are worked out each time, as a new series always was.

The test is `promquery.TestASumKeepsOnlyItsGroupsHoweverManySeriesPass`.
