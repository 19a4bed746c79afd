# A history too long for a stop

**Found by** the check that opened this round, on real agents.

**How it showed.** A node with 715 MB of history was replaced cleanly. It lost 24% of that, and exited with 0.

**The cause.** The hand-over ended after 22 s, and the status went only by the node's own newest rows.

**The fix.** A stop lists every row, of any node, for which it has no proof of another disk. If one has readings, `handed_over` is false, and if the folder goes too the status is 6.
A leave has no limit while peers keep saving rows. After a signal the limit stays, since a supervisor would kill the agent before it could say anything.
A taker that is over its ceiling offers keepers what was left with it before it evicts that.

**Its cost.** A leave may take minutes. An ephemeral agent that stops inside a cut exits with 6 even if other nodes do have everything.

**Tests.** `TestALongHistoryIsHandedOverOrReported`, `TestAnEphemeralAgentSaysWhatGoesWithItsFolder` and `TestAFullTakerPassesOnWhatAStopLeftWithIt`.
