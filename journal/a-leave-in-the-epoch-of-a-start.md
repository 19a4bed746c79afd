# A leave in the epoch of a start

**Found by** a tester, on real agents.

**How it showed.** `peerstat leave` and then SIGTERM, in the epoch in which the agent had restarted, was a plain stop. The node was expected for five more epochs, and was then `departed`.

**Cause.** A leave travels in the node's summary. A new process sits out the open epoch, whose one place for that node may hold its predecessor's stop.

**Fix.** The stop hands over the summary of the next epoch, which is the one that the leave would have waited for. It has no readings, and says that the node started and left.
The start cancels the predecessor's stop, and being counted makes a node expected that never was, so the leave takes off exactly one in every case.
That replaces a rule for processes that follow a crash, which said it in an idle summary.

A tester then found that a node which had not joined, or had a wrong clock, left with status 0 and told nobody. It cannot hand a summary over, so it now says that and exits with status 6 (`TestALeaveOfANodeThatHasNotJoinedIsAnError`).

**What was not chosen.** An idle summary does not raise the count, so for a new name `expected` would end one too low. Waiting for the next epoch would make the stop as long as an epoch.

**Tests.** `TestALeaveSurvivesAStopInTheEpochOfARestart` and `TestASuccessorConfirmsNothingForTheEpochThatALeaveHandedOver`.

**Cost.** That epoch counts a node whose process had exited, with no readings. A process that starts under the same name meanwhile sits it out. After a crash the count falls one epoch later than it did.
