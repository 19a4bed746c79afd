# Seen under overload, and not traced

None of these has a test yet.

**Real agents that were [checked from outside](../black-box-audit.md#a-second-check-write-by-write),** on starved cores at c47f4c9c, left a minute owed until their run ended. It lacked no write. A successor that had started on a copy of a cut-off node's files was killed at a close.

**Simulated fleets** showed these, and each answer said that it was short.

- On the starved day with series, at 0d6794ca, one node missed epoch 5 of seed 91503. That made 34 whole epochs of 40, against 35 for 25870f5.
- About one draw in 40 of a deploy on busy hosts lacked an epoch.

**One read waited about 7 s,** on two agents with epochs of 5 s on a busy machine. We infer that from a test's timestamps: it ended at its epoch's deadline. That test, with each read timed, then made over 15,000 on calmer cores, and none took a second.

**The roster** errs on the safe side in these.

- A site that stops while its neighbours are away can be expected twice. The manual lists that, but the checker cannot prove it.

**Leads of independent tests:**

- With dated writes, some `--ephemeral` stops of a scale-in took 22 s though peers stayed, and one exited with 6.
- After a kill and a rollback to e10c37fd, that minute was exact but stayed owed, in 5 fleets of 6.
- With its clock 50 s behind, an OTLP sender's backlog landed a minute early after a crash, flagged.

**Some tests pass only in most runs or draws.**

- These failed at a load of over 60 on 32 cores: the audits, whose stops then take over 3 s; and `TestInstrumentedServices`, whose Collector's histogram once had 970 of 1,000 in live answers. About 400 more runs of that did not repeat it.
- `TestWindowsOutliveADeployAndAScaleInOnBusyHosts` has failed with `-luck 5`.
