# A scale-in that keeps its tree

**Found by** the simulator, in the fleets that [the earlier fixes](a-scale-in-and-its-lost-goodbyes.md) left failing.

**How it showed.** About three quarters of 96 nodes on saturated hosts stopped near a close. The answer or its stripe lacked confirmed writes in most fleets.

**Cause.** Each stopping node left the tree after 1.8 to 3.3 s, whatever it carried, and made no stripe's total. Those that stayed needed 7 to 9 s to find each other.
The same hosts add the epoch up in time if nobody leaves.

**Fix.** A node still saves and hands over its summaries at once. But if replies queue, four peers are stopping too and one stays, it keeps its place until the epoch is added up, or for 15 s.
Its records wait meanwhile. The notice to its children has a note of its own, since other messages no longer say that it is about to go.

These are fleets of 40 that were short, on the same seeds.

| The nodes stop | Before | After |
| --- | --: | --: |
| 50 ms after the close | 24 | 0 to 2 |
| 500 ms before it | 33 | 3 to 5 |

The ranges are over several builds that differed in other ways.

On real agents, 42 of 56 on one core stopped just after a close, five times. All five epochs were far short before, and two after. That build also had [an adopter abroad](adopters-in-one-region.md).

**What failed.**

- Deciding at the signal (30 and 30 short). The hosts are busy because of the scale-in, and that shows only after some 300 ms.
- Putting off the whole stop (4 and 1). It saves nothing until then, and the next epoch was short in 4.
- Handing the records over at once (9 and 19). A wait of 600 ms for them took calm mass stops past 2.4 s, so it is 300 ms, and only with series.
- Holding the closed epoch's summary back (0 and 24), or having adopters hold it for 5 s (0 and 3, within the spread).
- Keeping the place for one or two stopping peers. A deploy has those, and it lost as much as before.

**What a tester broke.** "Added up" meant all that the ledger expects, so one crashed node and some jitter made every batch wait its 15 s. It now means as many as the epoch before had, less those that stopped in it. `TestABatchThatStopsDoesNotWaitForANodeThatHasCrashed` shows that.

**Readers that came too late.** In 12 of 147 such fleets a watcher still ended short, so the test of ten failed by its draw. In the three that we traced, one or two watchers could not fetch the figures at all.
Nearly all the stopping nodes had left the tree together, 8 to 11 s after the close, while the last layers were still on their way. A node with series now keeps its place for 4 s more, within the same 15 s.
Then 2 of 200 fleets were short, both in the stripe itself. Such stops take up to 4 s longer. No other length was tried.
That first form also slowed ordinary scale-ins: two real agents of `TestSettlingAuditOfStops` took 5.1 and 5.9 s. So only a node that has already kept its place for 3 s now stays on. The 200 fleets were not run again.

**What is left.** Before a close, the hand-overs and their overlapping copies take CPU that the totals need, so a few fleets are still short.

**Tests.** `TestAScaleInByThreeQuartersOnBusyHostsSeldomLosesReadings`. `TestEveryScaleInOnBusyHostsKeepsTheClosedEpoch` is expected to fail, and now stops the nodes before the close.

**Cost.** The last of those nodes exited after about 14 s, and not 7, before the wait for readers was added. Any stop within 4 s of a close may stay in the tree for 0.6 s more, or 2.1 s on busy hosts, until peers have answered.
