# State that was a minute old

**Found by** a tester, on real agents, in two ways.

- A fleet grew from 4 nodes to 12. Twenty seconds later the first four crashed, and came back inside a cut on their own disks. They said `converged`, 4 of 4.
- Keys were rotated in the manual's three steps, 5 s apart, and then all nine nodes lost power. Their state named only the old key, so it was taken for another network's.
  The three seeds said `converged`, 3 of 3, and without the seeds the others never rejoined.

**The cause.** Only a timer saved the state, once a minute, on the belief that a stale file costs only time. That is true of contacts, but not of counts or keys.

**The fix.** The agent saves as soon as it expects more nodes or has reloaded its keys, at most once a second.

**Tests.** `TestStateIsSavedAsSoonAsTheFleetGrows` and `TestStateIsSavedAsSoonAsTheKeysChange`.

**Cost.** Up to one more synced write a second while the fleet grows.

**What remains.** A node that is down for a whole rotation cannot tell its state from another network's, and starts as on an empty disk.
