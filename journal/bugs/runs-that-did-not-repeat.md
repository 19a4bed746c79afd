# Simulated runs that did not repeat

**Found by** `TestReadersOfSeriesRecoverFromADeployOnBusyHosts`, which failed in 6 of 10 runs of one seed. Any simulated test that added up an hour could so have failed by chance. No figure was wrong.

**How it showed.** Logs of every datagram of seven runs fell into three groups. They first differed in one request of settlement's, which sent a region's hour in one run and only offered it in another.

**Cause.** An hour can be made twice on one node: from its own shelf's minutes, and from the hours of the shelf below. The first is offered, and the second is sent. The sums that were due came out of a map, and were sorted by key with an unstable sort, so either could come first. Go's sort happens to be stable up to 12 items, which hid that on most nodes.

**Fix.** The sort is stable. We also listed every loop over a map in the simulator's packages with `go/types`, and read those that keep an order. One more had a tie, between two earlier processes that ended in one epoch. It now goes by their boots.
Two were left, which simulated schedules do not depend on: the order of a trace's peers that share an id, and which metrics keep senders' marks when one batch passes their ceiling.

**Wrong guesses.** The window reads, since timers first differed just after them, 12 s or more after the payloads had. Pools and the compressors. A first test that added up no hour passed without the fix.

**Test.** `TestTwoRunsOfAScheduleSendTheSameDatagrams` compares every datagram of two runs with series, busy hosts, window reads, a deploy, a scale-in and the end of an hour. Each of its three fleets failed in a run without the fix.
