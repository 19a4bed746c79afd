# A difference was empty in a young fleet

**Found by** an independent test of the clients, on real agents.

After 100 orders, `increase(x[1h])` gave 100, and `x - x offset 1h` gave nothing until the fleet was an hour old.

**Cause.** A total had no sample before the first row that was read, even on the earlier side of a subtraction.

**Fix.** That side stands at 0 there. The result warns that some epochs have no figures, as `increase` does.
Rules are as they were, since one on low traffic would page as soon as a fleet began.

**Test.** `promquery.TestADifferenceCountsFromZeroInAFleetThatIsYoungerThanItsOffset`.
