# An answer that was not yet final

**Found by** a tester, on real agents, with no fault.

**How it showed.** A lone agent, or all nodes of a fleet, got SIGTERM 2 to 5 s into an epoch and started again at once. The epoch before the last was gone for good, though every node had shown it as `converged`. `/v1/history` did not say that it lacked anything.

**Cause.** Readings are saved only while a total can still be made of them, which is until 1.2 epochs after the close. Totals were saved only once they were final, at 1.5 epochs. In between, neither went to disk.

**Fix.** A stop also saves each answer that has no node left to wait for: it counts all that are expected, or the next epoch has closed. The next process keeps it in trust, like [any saved answer](history-of-a-side-that-restarts.md), and no longer drops it for lying ahead of the last deadline.
That also keeps the last closed epoch of a fleet which is down for long.

**What we left out.** An earlier answer that still lacks nodes is not saved. The rest of the fleet is likely to revise it, and a node that came back inside a cut would take it for the final one.

**What a tester broke.** Three of five nodes came back in time to add the epoch up again, and their 3 of 5 replaced the saved 5 of 5. At the deadline a node now takes the saved answer if that counts more. It does not if that has stripes, whose figures it would lose. Nodes that come back later then end on another answer than it does, each with its own `counted`.

**Tests.** `TestAnAnswerOutlivesAStopOfTheWholeFleetBeforeItsDeadline` and `TestASavedAnswerDoesNotGiveWayToAShorterOneOfItsEpoch`.

**Cost.** A stop writes up to two more small files. Stripes are not saved, so a read of that epoch's labelled metrics may fail.

**Still open.** A node takes only its own saved answer. Say that most of a fleet stops before a close, and the last two after they have its total. If one of those loses its disk, the others count afresh without it, and only the other ends on the saved total. Both answers have every confirmed write.
To end on one, the engine would have to spread a total that no running process made. Its test went with the saved readings, in 6995954f.
