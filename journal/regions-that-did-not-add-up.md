# Regions that did not add up

**Found by** the review of 78fb152.

**How it showed.** A node died between an epoch's headline and its stripe. `by=region` then gave regions that added up to 4,500, beside a fleet's total of 4,350.

**The cause.** Each region had few enough series to keep them in its share of the headline, which counted 30 nodes. The fleet's merge had too many, so its figure came from
the stripe, which counted 29. Each summary was asked for a metric on its own, and gave the first that it had.

**The fix.** A region's share of a metric comes from the lane that the fleet's figure comes from. After that every breakdown is added up, counters by their totals and other kinds by
their counts, and the read fails if any differs. That also covers a region which only a stripe counts, and whose name the headline therefore lacks.

**A second fault** turned up beside it. A window added up a region over only the epochs in which it was counted. So a region that was cut off for two of seven epochs had
`counted: 0` beside metrics at full coverage. A region now has an empty share of each epoch that lacks it, and its metrics are those of its lowest epoch.

**Tests.** `TestRegionsAddUpThoughAStripeCountsOtherNodes`, `TestABreakdownFailsIfItCannotNameARegionThatHasFigures` and `TestARegionsMetricsInAWindowAreOfItsLowestEpoch`.
`TestWindowsAmidRandomFaults` no longer skips its fleets of over 80 nodes.
