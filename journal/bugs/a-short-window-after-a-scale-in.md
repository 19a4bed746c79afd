# A short window after a scale-in

**Found by** a tester, on real agents and a real browser.

**How it showed.** The feeders of 8 of 12 nodes died, and those nodes later left. The dashboard showed a window over this with a p99 of 20, for 800, as whole.

**The cause.** The page divided a window's fewest reporters by its fewest counted nodes. Both were 4, and of different epochs.

**The fix.** If a metric's `coverage` is lower than those counts explain, the note gives it. Below 90% the note is amber, and there is a banner.

**Test.** `TestDeadFeedersInAWindowOverAShrinkingFleet`.

**Cost.** The coverage of a labelled metric or a region is only a lower bound when the fleet's size changed. So such a window can be amber with no feeder dead.
