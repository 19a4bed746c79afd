# A stream exited with 0 after its new series were left out

**Found by** a tester, on a real agent. A metric that never folds was full. `record --stdin` warned that its 100 lines were left out, and exited with 0.

**Cause.** The receipt's `skipped` gave a warning, and did not enter the stream's outcome.

**Fix.** It does.

**Test.** `logfeed.TestAStreamFailsIfTheAgentLeftOutNewSeries`.

**Cost.** None.
