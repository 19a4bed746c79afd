# A full history took nothing from peers

**Found by** a tester, on real agents.

**How it showed.** With a headline of 47 KB the history reached its 16 MiB. A node that was then paused never fetched the epochs that it had missed, and its windows stayed short.
It also said that gossip had not settled in an epoch that it had answered and then dropped for room, and a restarted node listed such epochs under `lacks` for good.

**Cause.** A refill took a total only if it fitted, and a full history is always within one total of its ceiling. Everything else took the history to reach back an hour.

**Fix.** A fetched total pushes out the oldest, as a new one does. The history remembers the last epoch that had to make room, and that and all before it are too old: they are not asked for, and not lacking.

**Test.** `TestAFullHistoryMakesRoomForTheEpochsThatItMissed`.
