# One gzipped reply stopped a plain log

**Found by** a tester, after [the fix for compressed logs](a-compressed-log-that-counted.md). An application logged a gzipped reply, and then 20 short lines. None counted, and every epoch was flagged.

**Cause.** Whole reads were judged, and only one of 32 bytes or more could show that there was text again.

**Fix.** Once a log has had gzip's header, each line is judged by itself. One that is not text is left out and flagged. Lines count again from the one that completes eight bytes of text.

**Test.** `logfeed.TestALineThatQuotesGzippedBytesCostsOnlyItself`.

**Cost.** The line with the reply does not count, nor do later ones of which over a sixteenth is control characters or not UTF-8. Each flags its epoch.
