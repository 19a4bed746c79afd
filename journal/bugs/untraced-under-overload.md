# Seen under overload, and not traced

None of these has a test yet.

**Real agents that were [checked from outside](../black-box-audit.md#a-second-check-write-by-write),** on starved cores at c47f4c9c, left two minutes owed until their runs ended. Neither lacked a write.

- In one, a node was killed 3 s after its start, while half of the fleet was down.
- In the other, a successor that had started on a copy of a cut-off node's files was killed at a close.

**Simulated fleets** showed these, and each answer said that it was short.

- On the starved day with series, at 0d6794ca, one node missed epoch 5 of seed 91503. That made 34 whole epochs of 40, against 35 for 25870f5.
- About one draw in 40 of a deploy on busy hosts lacked an epoch.

**From reading the code:** a node that stops during a cut of over 20 minutes no longer holds new minutes open while it delivers, so one may turn `final` early.

**One read waited about 7 s,** on two agents with epochs of 5 s on a busy machine. We infer that from a test's timestamps: it ended at its epoch's deadline. That test, with each read timed, then made over 15,000 on calmer cores, and none took a second.

**The roster** errs on the safe side in these.

- A site that stops while its neighbours are away can be expected twice. The manual lists that, but the checker cannot prove it.

**Some tests pass only in most runs or draws.**

- `TestWindowsOutliveADeployAndAScaleInOnBusyHosts` passed its last 12 draws, but [with little to spare](slow-stops-on-busy-hosts.md).
