# Restored disks inside a cut

**Found by** the review of 78fb152.

## How it showed

A fleet grew from 5 nodes to 20. The first five, which held all the seeds, were cut off and restarted on copies of their disks from before it grew. They said `converged`, 5 of 5.

## Why the protocol cannot tell

Take a second fleet that never grew: its five nodes crashed when the copies were made, and were restarted now. In both, the five have the same state, the same
settings and the same time, and hear only one another. A node is a function of those inputs, so it says the same in both.

A doubt for as long as no process has caught up with one that stayed up therefore also falls on every restart of a whole fleet, and on every first start. No node that stayed up
will ever come, so only an operator or a timer could end it. The first makes a healthy fleet `partial` for good. The second gives the same wrong answer once the cut outlasts the timer. Neither was built.

## What can be told

The two cases do differ in one place outside the protocol. Each save makes a new file, so a file that was made long after the time in its state was put there by something else.

The agent gives the node the file's birth time. If that is over 15 s after the state's time, the ledger is marked as copied. Answers are then `partial`, nothing ages out, and reaching the seeds proves nothing.
The mark passes to peers that know no better, and is saved. It ends on meeting any ledger that is not in doubt, or with `peerstat forget --seeds`. So restoring some nodes of a running fleet changes no answer.

The time of the last change would not do: `chown` moves it, and containers run that at each start.

`TestNodesOnCopiedStateWaitForOneThatKnowsTheFleet` and `TestAnAgentDoubtsStateThatIsOlderThanItsFile` show it.

## What is left

An image of a whole disk keeps its files' birth times, some file systems record none, and an empty disk has no file. `TestNodesOnDiskImagesFromBeforeTheFleetGrewArePartial` is expected to fail.
Seeds in several regions, or `--expect`, prevent it.

## The cost

A fleet whose every node is moved or restored by copying files is `partial` until an operator runs `peerstat forget --seeds` once.
