# A new node waited two minutes for a predecessor that was itself

A developer found it by sweeping the moment of a start in the simulator, to see that a healthy node is never flagged. It had two causes.

- A node that starts some milliseconds after a close is in that epoch's roll, as sitting out. The roster took that for an earlier process. It no longer does for a start within a second of the close, unless it knows of a stop or a counted epoch.
- A process that crashed before its first close left a log with no date, which therefore accounted for no epoch. The table of feeders now has the epoch in which that process joined.

Named writes waited for two minutes, and after a restart OTLP could too. `TestANewNodeAwaitsNoPredecessor` has 28 such starts, of which nine failed.
