# Regions past the headline's limit

**Found by** a tester, on real agents.

**How it showed.** Six nodes each reported most of 200 new counters. With no fault, `by=region` got 503 in 8 epochs of 10: the regions did not add up. No figure was wrong.

**The cause.** A reader adds up each region's pieces of the headline, and that applies the headline's limit on names again. It could push out a metric that the fleet's headline had kept.

**The fix.** The pieces are first cut down to the metrics that the fleet's headline holds, which are within the limit. The others come from stripes, as before.

**Test.** `TestRegionsAddUpWhenNamesOverflowTheHeadline`. It costs nothing.
