# Many scraped or OTLP series lost their fractions

**Found by** the check that opened this round, by reading. A unit test showed it; it was not run on real agents.

**Cause.** The rounder carries 50,000 series. It counted a write's series as new even if it had them, so with over 25,000 every write forgot all fractions. The same series then gained each time, with no flag. The counter's total stayed right.

**Fix.** Only new series count against the ceiling. Past it the write's own series keep their fractions, and each counter that loses some is `incomplete` once.

**Test.** `TestTheFractionsOfManySeriesAreCarriedOrFlagged`.

**Cost.** An agent that is steadily sent over 50,000 such series, in several counters or requests, keeps those counters flagged, though their totals are right.
