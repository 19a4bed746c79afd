# A lone agent on a foreign disk

**Found by** a tester, on a real agent whose `--region` had once been changed.

**How it showed.** A fleet of one never meets a peer, so its folder kept the foreign state. A restart after a close, and before the next write, lost the closed epoch. The exit status was 0.

**Cause.** Foreign state is replaced at a stop only for the sake of readings. Those that the node's own total counted did not pass for such, though that total went with the process.

**Fix.** It is replaced whenever the new state has any readings.

**Test.** `TestAClosedEpochsReadingsAreSavedOverForeignState`.

**Cost.** None that we know of. An agent that has the wrong key and a seed confirms no write, so it still leaves the right key's contacts alone.
