# A number that passed a full metric

A tester sent a feeder's request 2 before its request 1, which had 400 new series of a full `--never-fold` set. It was taken, and the set folded, with all 100 established tenants short.

**Cause.** A retry must not be refused, and any number up to the highest passed for one.

**Fix.** The agent asks the node whether it has that very number.

**Test.** `agent.TestANumberThatComesOutOfOrderIsHeldToAFullMetricsLimit`.
