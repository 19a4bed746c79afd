# A final window changed

**Found by** a tester, on real agents.

**How it showed.** A cut-off node gave a window of labelled metrics as `partial` and `final`, with 5,400 and five missing epochs. After the heal the same read gave 32,400.

**Cause.** A window took `final` from its last epoch, whatever it had failed to fetch. The dashboard knew that, and asked again. No other client could know.

**Fix.** A window is not final while it lacks an epoch that has an answer, or for which the fleet may have one. Epochs that are known to have none do not count, or a young fleet's windows would never be final.

**Test.** `TestAFinalWindowNeverChanges`.

**Cost.** A window whose records are lost for good is never final. A read of it with `wait` and a `min_coverage` that it misses waits in full.
