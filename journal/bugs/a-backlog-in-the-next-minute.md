## Mended: a line that has missed its epoch is a dated write

The rule above had three cases: a short wait went into the open epoch, a pause went to the present time, and a long wait to its own minute.
The first did harm once an agent on an empty disk had waited 120 s for its positions: one live epoch gave 4,365 lines a second for 2,400. That agent had also called itself ready for a rollout after 18 s, and shown no problem.

Now every line that has missed its epoch is dated. The request's new field `late` has the agent put a copy beside the open epoch's figures, as OTLP's [late growth](../late-growth.md) does, so totals lose nothing at a restart. The copy is made only if the number is new. It needed a late kind for distributions.

| Option, not built | Why not |
| --- | --- |
| Dated writes alone | Each restart would take an epoch or two of lines from the totals for Prometheus. |
| A copy for any dated write that has a promise, with no new field | An hour of undated lines is dated now, and would be a burst in the totals. |
| Count new lines at once under a second id, and the gap once the position is known | Two positions for one log, which must agree through a second crash. The agent says instead that it is not ready. |

A follower now waits for an epoch that counts its node before it sends a backlog, since the copy would be lost in the epoch of a start.
Lines with no date have no minute of their own, if they are read in a later one. Those still count at the present time, flagged.

**Tests.** `logfeed.TestABacklogKeepsItsOwnMinuteAndEntersNoLiveAnswer`, `endtoend.TestAnAgentThatAwaitsItsPositionsIsNotReadyAndSaysWhy`.

**Measured,** on four real agents with 5,800 lines a second in the CRI's format, some in parts, and a rotation every 7 s. Through 3 kills, 5 stops and 11 pauses, windows had all 1,005,116 lines once, and no epoch had over 1.5% more than was written in it.
An agent on an empty disk, with another node down, was not ready for 121 s and said why. Its backlog then raised no epoch. The 5 s of lines that its crash took with the disk were lost, and flagged.
`late` also says from when to when the lines were written. After a follower had been away for 45 s, a rule at 130 lines a second fired on ac96335f for a true 100, and now does not.

**Cost.** A window gets a backlog when its minute settles, which was 29 s after the minute's end, where a live answer brought it at once. Until then the window is short, `incomplete` and not `final`.
