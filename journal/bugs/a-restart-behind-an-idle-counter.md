# A scraped restart was not flagged if its counter had been idle

**Found by** a tester, on real agents. A service had 500 errors, crashed and was back before the next scrape. Its new page had no `errors_total` yet, and the epoch read 0 with no flag.

A series that vanished was missed only if it had been growing, since exporters let idle ones expire. That was so even when the page showed a new process.

Now an idle series may expire only while its process goes on. The first fix also flagged, at a new start time, the totals that the target had shown.
A second tester lost the 500 errors in three more ways: the replacement had another port in the file of targets, the restart showed only in a new `_created`, or they were the process's first errors.
So any sign that a process has ended now flags every selected counter and histogram. A restart that shows in no start time and in no selected total looks like an expiry.

Some pages reset a total at every scrape, and workers that share a port fall at many. They would spoil other targets' metrics for good, so a target flags all only for the first three restarts after 30 calm epochs.

**Still open.** A scrape that fails flags only what the target has had or declared in a `TYPE` line. A service that died of its first errors and an exporter that never has any give the same bytes.
Flagging all was rejected, since one dead exporter would then spoil every other target's metrics. `TestFirstErrorsAreMissedWhileTheirTargetIsDown` is expected to fail.

**Tests.** Two cases of `TestCounters`, `TestEverySignOfARestartFlagsAllTotals`, `TestATargetThatLeavesItsFileFlagsAllTotalsOnce` and `TestATotalThatIsResetAllTheTimeSpoilsNoOtherForGood`.

**Cost.** A restart, or a target's leaving its file, flags one epoch of the node's scraped counters and histograms, also those of other targets.
