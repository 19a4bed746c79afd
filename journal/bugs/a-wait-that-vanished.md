# A wait that vanished

**Found by** a tester, on real agents.

**How it showed.** A final answer lost its `wait_seconds` eight epochs later, though a final answer never changes.

**The cause.** The agent kept the waits in a ring of eight.

**The fix.** It keeps them as long as the history.

**Test.** `TestAnAnswersWaitLastsAsLongAsTheAnswer`.

**Cost.** One small entry for each epoch of the hour.
