# An alert ended when its writer hung

**Found by** a tester. A rule on p99 fired for one slow node of four. That node's writer hung while its agent ran on, and the alert was resolved 4 s later.

**The cause.** The hold went by the nodes that were counted, and not by those that reported the metric.

**The fix.** An alert remembers how many nodes wrote its gauges, distributions, histograms and sets, and is held while a hundredth of those are silent. Counters are left out, for [the reason in the design](../one-judgement-of-whole-figures.md#options).

**Tests.** `alert.TestAnAlertGoesOnWhileTheSlowNodesWriterHangs`, `state.TestAnAlertOutlastsTheSilenceOfItsWriters` and `promquery.TestARuleIsToldHowManyNodesItsReadingsComeFrom`.

**Cost.** If a service is taken off some nodes while its alert fires, and their agents stay, the alert lasts up to an hour longer. A note has one more number for each alert, which earlier releases pass over.
