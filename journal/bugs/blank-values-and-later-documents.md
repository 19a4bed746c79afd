# A configuration's blank values and later documents were passed over

**Found by** the check that opened this round, on real agents.

A blank `scale:` gave 0.25 for 250, and a document after an empty one was skipped, both without a word. A quoted `scale` was refused, and so was a merge key in the agent's `label`.

**Cause.** `follow` was decoded into structs by the YAML library, and the other keys by the flags. Only the first two documents were looked at.

**Fix.** Every key goes through the same reading of mappings and of values, and every document is read. A bare `follow:` still means no logs.

**Tests.** `TestNothingInAFileIsPassedOver` and `TestQuotesAndMergesMeanTheSameUnderEveryKey`.

**Cost.** A file with a blank value in a log no longer starts an agent.
