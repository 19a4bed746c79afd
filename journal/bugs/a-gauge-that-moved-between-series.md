# An OTLP gauge that moved between series counted twice

**Found by** a tester, with the OpenTelemetry SDK for Go. Ten workers were reported every 2 s by state, and a state with no workers was left out. Each epoch had 20 workers, with no flag, and passed a safe read.

**Cause.** A series keeps its last reading of the epoch, beside the one that took its place. That was flagged only if the second was new. It was not if that one had been seen before, or had been there all along and only grew.

**Fix.** An epoch lacks a gauge's series that its process has reported without, whether the reading is the epoch's own or was held from an earlier one. A later part of the same report lifts the flag. A series that comes back counts as a newcomer, and its absence does not lengthen the interval by which that is judged.

The figure is flagged and not corrected. A reading cannot be taken back from the epoch, and 0 is right for workers but wrong for a temperature.
Comparing dates alone was rejected: workers that share a resource, each with a series and a timer of its own, would have stayed flagged.

**Tests.** `otlp.TestAGaugeThatMovesBetweenSeriesNeverCountsTwice`, with three kinds of start time and six intervals, and `otlp.TestWorkersWithASeriesEachAreNotTakenForAGaugeThatMoves`.

**Cost.** A gauge whose reports leave a series out is flagged one epoch sooner, in the epoch in which that happens. A sender that reports empty states as 0 is not flagged.
