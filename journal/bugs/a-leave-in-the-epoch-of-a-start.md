# A leave in the epoch of a start

**Found by** a tester, on real agents.

**How it showed.** `peerstat leave` and then SIGTERM, in the epoch in which the agent had restarted, was a plain stop. The node was expected for five more epochs, and was then `departed`.

**Cause.** A leave travels in the node's summary. A new process sits out the open epoch, whose one place for that node may hold its predecessor's stop.

**Fix.** The stop waits for the next epoch to open, and hands over its summary. That has no readings, and says that the node started and left.
The start cancels the predecessor's stop, and being counted makes a node expected that never was, so the leave takes off exactly one in every case.
That replaces a rule for processes that follow a crash, which said it in an idle summary.

A tester then found that a node which had not joined, or had a wrong clock, left with status 0 and told nobody. It cannot hand a summary over, so it now says that and exits with status 6 (`TestALeaveOfANodeThatHasNotJoinedIsAnError`).

**What was not chosen.** An idle summary does not raise the count, so for a new name `expected` would end one too low. At first the stop handed the next epoch over at once, which [lost the writes of a successor of 78fb152](older-successors.md).

**Why the stop still waits.** To go within 3 s, the process must leave the news of its leave behind. Each place for that costs more than the wait does.

| The news goes | What goes wrong |
| --- | --- |
| In a counted summary of the open epoch | The predecessor's readings have that node's one place. If it crashed, the node would be counted without the writes that it confirmed. |
| In a counted summary of the next epoch | It displaces the writes that a successor of 78fb152 confirms. |
| In an idle summary, or straight into the ledger | Neither proves that the node was expected, so `expected` ends one too low for a new name. A process on an empty disk cannot tell whether its name is new. |
| To peers that add the counted summary only if the next total lacks the node | See below. |

For the last, take two histories. In one nobody starts under that name. In the other a supervisor starts 78fb152, which joins through other peers, confirms writes, and is then cut off.
The adopters hear the same bytes in both. In the first they must add the summary, or the leave is lost. In the second that gives a final answer which counts the node without its writes.
A process that waits has no such doubt about its own host, since it holds the port and the data folder. So the wait can go only when no rollback to 78fb152 has to be safe.

**Tests.** `TestALeaveSurvivesAStopInTheEpochOfARestart` and `TestALeaveHandsOverNoEpochThatOpensAfterItsExit`.

**Cost.** The stop takes up to 15 s longer, and that epoch counts a node with no readings. After a crash the count falls one epoch later than it did.
