# A clone that stopped before its call

**Found by** a tester, on real agents.

**How it showed.** A node's replacement ran under the same name, and the old process got SIGTERM 0.1 s into an epoch. The new one confirmed a write for that epoch, and the answer lacked it, in 4 rounds of 6.

**Cause.** The younger process gave an epoch up only on a call made in that epoch. A stop before the first call said only that the older had gone, so both were counted, and one summary won.

**Fix.** The last call of a stopping process settles its epoch like any other. The stop waits until the clone has that call, or the epoch has closed.

The same tester found the mirror of this: the younger, stopped before the older's first call, handed over an empty summary that displaced the older's. It now gives the epoch up as it stops.

**What failed.** Having the younger give up any epoch in which it finds the older silent needs no wait. But after a crash it left a connected node out of one more epoch, which two tests refused.

**Tests.** `TestACloneConfirmsNothingForTheEpochThatTheOlderStoppedIn` and `TestAStopOfTheYoungerCloneLeavesTheEpochToTheOlder`.

**Cost.** A stop lasts until the close if a clone has just crashed.
