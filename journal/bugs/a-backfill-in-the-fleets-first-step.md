# A backfill stood twelve times as high in the step in which the fleet began

**Found by** a tester, in a browser. The CLI's rates agreed with the chart, and not with the manual's formula.

**Cause.** Each step had its own divisor. One with only dated writes was over its whole time, by a special case in the clients that the manual lacked. The step in which the fleet began was over its last few minutes, since it did not know that the backfill had begun before it.

**Fix.** The agent states `filled_epochs` for both, so the manual's formula holds for every window. A history carries a metric's backfill through the steps that count no node, into the first that does. The dashboard does the same for the step that is under way, which it asks for alone.

Dividing every first step by its whole time was rejected: a live metric would then start with a dip. So was the manual's formula as it stood, by which a write dated in an hour's last epoch is 360 times as high as one in its first.

**Tests.** `render.TestABackfillsStepsAreAllOverTheirWholeTime` and `dashboard.TestABackfillRunsOnIntoTheStepThatIsUnderWay`.

**Cost.** A history remembers up to 65,536 names. A window that is read alone, or a history's first step, knows nothing of earlier writes, and its rate is over the time since its own first reading.
