# A window's stream did not end on the final answer

**Found by** a tester, on four real agents. After a pause, the last event for an epoch had a sum of 300 and one missing epoch, while the same node's final answer had 400 and none.

A stream read the window only when its newest epoch got an answer or a revision. An earlier epoch that was fetched or revised after that sent nothing.

Now the window is read once more when its newest epoch turns final, and sent if it differs. That happens beside the feed, so no newer answer waits for it. If the read fails, the last event stands, since a refusal would take figures away.

**Test.** `TestAWindowIsReadAgainWhenItsEpochTurnsFinal`.

**Cost.** A stream of a window makes one more read an epoch.
