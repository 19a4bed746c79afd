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

- With dated writes, some `--ephemeral` stops of a scale-in took 22 s though peers stayed, and one exited with 6. A hundred simulated scale-ins with writes of all ages, twenty of them on strained hosts, did not repeat that. Nor did 69 stops of real agents.
- After a kill and a rollback to e10c37fd, that minute was exact but stayed owed, in 5 fleets of 6.
- With its clock 50 s behind, an OTLP sender's backlog landed a minute early after a crash, flagged.
- A new region's first node was killed within 0.1 s of its first `saved` write. The minute was final at 0, and later had 1,000. The fleet had not heard of the node. Such a write's receipt says `"awaited": false`, and the minute's `amended` rises when it comes (`faults.TestAWriteOfANewRegionsFirstNodeThatCrashesIsAwaitedOrAmends`).
- After all clocks stepped over six hours ahead, windows lacked earlier dated writes, and said `owed`.
- Hours of a whole fleet's outage stayed owed when disks were replaced just after the restart.
- A rename on the same folder loses seconds of OTLP growth, flagged.
- A window lacked 450 of 41,250 dated writes 25 s after a backfill, on a loaded core. It was exact later, and its `final` was not recorded.
- A minute stayed owed after power cuts that overlapped disk errors, and after eight days down.
- Identical undated lines through three rotations gave 510 of 1,010, flagged. e10c37fd gave 700 to 810.
- After a clean stop of 73 s, a flagged window that began after the restart held all of that outage's OTLP growth.
- On saturated cores the demo reported a changed final answer, 410 ms after the deadline. Its recorder may only have been late.

**Repeated on real agents, and not mended:**

- Among over 64 sites of one node, a root that is killed just after a close can take that epoch's `by=region` along.
- At 100,000 agents, [no minute was final](../a-hundred-thousand-agents.md#what-is-left) two minutes after its end.
- With 16 MiB of history and 13 MB of rows a minute, minutes are evicted before they settle, and never turn final.

**Seen once, with the present rule for windows:**

- A cut-off site that had paged, and restarted on a full disk, did not resolve the page. That was in both of two runs.
- Under a CDN's load, ten minutes by region lacked one to four epochs, and said so, in each of three runs.
- With restarts and replaced senders, four in five safe reads of OTLP metrics were refused. Nobody checked whether each had to be.
- After a clean stop and a start on an old disk, one epoch stayed owed and `forget` gave 409. [It has not been repeated](minutes-that-stay-owed.md#waits-that-nobody-could-end).
- Dated writes had not left their node 8 to 13 s after the close.
- A healthy node was left out of an answer after a late heal.

**Some tests pass only in most runs or draws.**

- These failed at a load of over 60 on 32 cores: the audits, whose stops then take over 3 s; and `TestInstrumentedServices`, [if its agent stalls across a close](otlp-figures-that-were-too-high.md#970-of-1000).
- On a quiet machine, `TestShortAudit` failed in one of three whole runs of 0.2.0's code: in `short-stops`, one agent exited 4.04 s after SIGTERM, where 3 s is allowed. Agents sent about 1.5 MB each in that epoch, and datagrams were held up by at most 0.21 s. No other promise broke.
- `TestWindowsOutliveADeployAndAScaleInOnBusyHosts` passed [34 draws of 34](slow-stops-on-busy-hosts.md#reads-were-the-larger-part), but its slowest read took 21 s of the 25 allowed. `TestTheRealDayIsCheap` is within 7% of its ceiling for settlement. The slow crowd's expected failure demands a count of 1,200, which some draws miss. Any change to the protocol draws all three afresh.
