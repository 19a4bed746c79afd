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

A tester then got `converged`, 4 of 4 in a fleet of 12, from a backup that was made right after a stop and later moved into place. Its file was no younger than its state.
So each save now writes the file's own birth time into it, to the nanosecond, and a file that was made later is a copy too. The inode would not do: it is used again at once, and on some file systems it changes at each mount.

The rule of 15 s now holds only for files that state no birth. A save that waits for a hung disk also makes its file late. Six real agents whose disks had all hung lost power before their next save, and stayed `partial` for good in three of six runs.
That first showed as a minute that stayed owed, and 252 simulated power cuts did not find it, since the simulator's files have no birth times.

The time of the last change would not do: `chown` moves it, and containers run that at each start.

`TestNodesOnCopiedStateWaitForOneThatKnowsTheFleet` and `TestAnAgentDoubtsStateThatIsOlderThanItsFile` show it.

## What is left

An image of a whole disk keeps its files' birth times, some file systems record none, and an empty disk has no file. `TestNodesOnDiskImagesFromBeforeTheFleetGrewArePartial` is expected to fail.
Seeds in several regions, or `--expect`, prevent it.

The argument above was reviewed for anything else that could tell the two fleets apart:

| Sign | Why it does not |
| --- | --- |
| The age of the state | A fleet that was switched off for as long has the same, and would stay `partial` until an operator came. |
| Saved contacts, rolls, or seeds that the state lacks | They are used already, and an image from before the growth has none. |
| A datagram from the others | It needs a cut that is open inwards. In a simulated one, the five had the fleet's ledger from their second answer on. |
| The machine's uptime or boot id | Both fleets have just booted. |

## The cost

A fleet whose every node is moved or restored by copying files is `partial` until an operator runs `peerstat forget --seeds` once.
