# A new node waited two minutes for a predecessor that was itself

A developer found it by sweeping the moment of a start in the simulator, to see that a healthy node is never flagged. It had two causes.

- A node that starts some milliseconds after a close is in that epoch's roll, as sitting out. The roster took that for an earlier process. It no longer does for a start within a second of the close, unless it knows of a stop or a counted epoch.
- A process that crashed before its first close left a log with no date, which therefore accounted for no epoch. The table of feeders now has the epoch in which that process joined.

Named writes waited for two minutes, and after a restart OTLP could too. `TestANewNodeAwaitsNoPredecessor` has 28 such starts, of which nine failed.

## On a busy host

Named writes to a new name were later seen to wait 20 to 60 s. A sweep of eight kinds of start showed it only where hosts stalled: 3 of 72 newcomers waited 32 s.
We expected the roll again, with a start more than a second after the close. But the newcomer had missed that epoch's roll, and needed one exchange of rosters to be sure of its name. A strained node skips three of every four, an epoch apart.
Its first three now go at the usual pace, and none of 240 waited past its first epoch. `TestANewNodeOnABusyHostTakesNamedWritesFromItsFirstEpoch` failed in six of its eight fleets.

The roll can still do it. Of 264 newcomers that stalled half the time at 10% loss, one started over a second after a close, got into that roll, and waited for itself. A longer allowance would take a real predecessor of a few seconds for none, and count its retries twice, so the wait stays.
