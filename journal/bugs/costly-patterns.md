# A reader's patterns could exhaust an agent

**Found by** the review of 78fb152.

**How it showed.** 32 reads with `\pL` 5,000 times over took an agent to 694 MB, though each was refused. One read with `\S` 5,000 times took 11 s,
and one with 1,000 wide ranges under `(?i)` 5.6 s. A thousand waiting scrapes with a pattern took 172 MB.

**Causes.** A pattern was measured only after it had been parsed, and any number were parsed at once. It was anchored through `Regexp.String`, which folds
the case of every rune in a class. `/metrics/fleet` parsed its query by itself, and so was never charged for it.

Looking for more of the kind found four: a match keeps every group's place for each instruction, so `(.*)` 2,500 times takes memory in the square.
Package regexp's one-pass form copies a class for each group around it. Thousands of plain matchers ran without the 2 s limit.
And `metric=a,b,c,...` was charged as one name.

**Fix.** Costly classes are counted in the text before it is parsed, and groups before it is compiled. The ceilings hold for all of a query's `match` parameters together.
Queries with matchers are read one at a time, and each is charged to its connection before the next begins. Every route reads its query that way.

**Tests.** `TestNoPatternTakesMoreThanItIsCharged`, `TestCostlyClassesAreRefusedBeforeTheyAreParsed` and `TestPlainMatchersAreStepsThatCanBeStopped` in `match`;
`TestCostlyPatternsExhaustNothing` and `TestScrapesAreChargedForTheirPatterns` in `cmd/peerstat`.

**Cost.** A query with over 64 Unicode classes, or with hundreds of capturing groups in a long pattern, now gets 400. Patterns no longer use the one-pass matcher.
A flood of costly patterns can make other queries with `match` wait 5 s and get 429.
