# A sender's clock stepped back, and epochs were too high

**Found by** the seeded schedules of OTLP faults, which then left such schedules out of their ceiling. With a step of 5 s, a flagged epoch had 7,566 for 5,000.

**Cause.** A report's growth is spread over its dates, and the step squeezed an interval's growth into less time. A report that ended before its predecessor counted at once.

**Fix.** A report that is shorter than usual by its dates, and came no sooner, gives its epochs only the share that those have room for. The rest comes late, so windows and totals lose nothing.

Going by the time between arrivals alone failed after a restart of the agent: a report that had waited looked like an early one. The report's own age now counts too. Deltas from after the step looked like a second process's, so they wait behind the first.

**Test.** `otlp.TestFaultsGiveNoWrongFigureAndLoseNothingAcknowledged` has no exemption now. Ten of its usual schedules failed without the fix.

Four of 4,000 schedules still passed the ceiling in one flagged epoch. [Those are mended, and rarer ones remain.](otlp-figures-that-were-too-high.md#the-rare-schedules)
