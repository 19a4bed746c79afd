# A group's held alert ended when another node restarted

**Found by** a tester, on four real agents, in [the fix that brought the hold](writers-that-seemed-replaced.md).

**How it showed.** The only writer of `service=db` hung, and its alert was held. A node that never wrote that service restarted, and the alert was resolved 10 s later.

**Cause.** Each node that had gone excused one silent writer, and any fall in the silent passed for a return, which ends the hold for good. A join did the same, and so did the restart of the group's other writer.
The count by metric had the first mistake too: where few nodes write, any clean stop ended a hold.

**Fix.** A group's hold remembers how many were silent when it began, and ends once fewer are. Nodes that go meanwhile excuse none of them, and those that come are expected to write as the others do.
The count by metric shrinks in proportion to the fleet during a hold, so it still ends when the hung node is retired from a fleet in which all write.

**Tests.** `state.TestAHeldAlertOfAGroupOutlastsChangesToOtherNodes`, and three cases of `state.TestAnAlertOutlastsTheSilenceOfItsWriters`.

**Cost.** Holds are longer, up to their hour. That of a rare route needs an epoch with more writers than its first, where any rise did before. A hold also goes on if one of few writers is retired during it, since counts do not say which node went.
