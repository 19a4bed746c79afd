# Rules that could never run passed the check

**Found by** the check that opened this round, on real agents.

`x - x offset 1h` passed `--check` and failed in every epoch, since the check left out the five minutes that a total looks back. So did a long `__window__`, a fixed `@`, a subquery of too many steps and an empty label name. All are now refused, and the query engine says how far a selector looks.

Rules in a third YAML document, or in a second that did not parse, were skipped without a word. Now every document is read.

The cost: an agent with such a file no longer starts.

The test is `alert.TestBadSettingsAreExplained`.
