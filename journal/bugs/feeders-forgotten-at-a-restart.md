# A restart forgot dead feeders

**Found by** a tester, on real agents.

**How it showed.** One of a node's two followers was killed, and the agent was then restarted cleanly. The next epochs read 100 for 200 with no flag. A StatsD gauge whose high series fell silent across a restart had a maximum of 1 for 1,000, also unflagged.

**The cause.** Promises, and the StatsD series that are expected, were only in memory. A host's deploy restarts the agent and its feeders together, and that is just when a feeder fails to come back.

**The fix.** Both are saved as notes, which also outlast a crash. A note is written when the feeders or series change, at most once an epoch, and at a stop. A follower renews its promise five times a second,
so due times are saved only at a stop. After a crash every promise therefore has an old one, and its metrics may be flagged until its feeder writes again.

**The cost.** Two small files. A feeder that finishes while the agent is down cannot withdraw its promise, so its metrics are flagged for six epochs. A feeder that began in the epoch of a crash is not in the note, and an agent that has lost its disk remembers none.

**The test** is `TestWhatFallsSilentAcrossARestartIsMissed`.
