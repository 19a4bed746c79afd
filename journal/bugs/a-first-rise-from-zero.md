# A first rise from zero

**Found by** an independent test of OTLP. It is **open**, and no fix has been built.

**How it shows.** A counter of bytes reports 0 six times, and then 5,000,000. It gets a plain 200. That epoch is `incomplete`, and answers and windows have 0.

**Cause.** Some exporters show 0 until they reach their backend, and then its whole old total. So a series that has never left zero is [held to the limits of a first value](../first-values.md).
The two histories have the same points. To believe the rise would trade a flagged loss for a silent figure that is too high.

**Left to try.** The reply's partial success could reject the point, so that it is not confirmed.

**Test.** `otlp.TestAFirstLargeRiseFromZeroCounts` is expected to fail.
