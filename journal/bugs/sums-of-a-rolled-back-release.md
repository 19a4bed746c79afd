# A rollback left sums short for good

**Found by** a tester, on real agents that followed the manual.

**How it showed.** Two of four agents were upgraded from ac96335f, took writes, and were rolled back. After the next upgrade, windows lacked 84 of 568 confirmed writes, and a minute was `final` at 82 of 166.

**Cause.** The old release cannot decode some newer rows, and adds them up as empty ones at their full weight. A right sum weighs the same, so it was never made, or never taken. be262857 did the same with [rows that it had written itself](an-unreadable-row-passed-for-an-empty-one.md).

**Fix.** The store's journal has a signature, which every earlier release drops at its first write. A node that finds none adds a blank row of weight 1 to each period of each cluster that it holds (`settle/takeover.go`).
Every sum above is then lighter than its parts, and is made again. Processes' hours and days whose parts the node holds, and subtotals, are dropped and made again too.

| Other option | Why not |
| --- | --- |
| Compare each sum with its parts, and raise the weight of a short one | The short copy may be on a node that has no parts, while the node that has them holds a right one. A raised sum also hides its parts' next growth. |
| Have every new sum weigh one more than its parts | An hour comes both from its minutes and from below, and the two would no longer weigh the same. |
| Lower the weights of stored sums | In a rolling upgrade from be262857, peers send the heavier short copies back. |
| Raise the weights of processes' rows | A replica's stale copy could then outweigh the writer's last version. Large rows would all be sent again. |
| Do it only after ac96335f | A folder does not show which releases have used it, and be262857 left short sums too. |

On real agents that rollback now loses nothing, and an hour that be262857 had left at 1 order of 601 had all after a rolling upgrade.

**Left.** A process's hour that ac96335f made of minutes which it could not read is mended only while those minutes are kept, which is six hours.
Nodes that are replaced with no folder take nothing over.

**Tests.** `settle/takeover_test.go` and `rowstore.TestAStoreKnowsWhetherAnEarlierReleaseHasWrittenToIt`.

**Cost.** Once for each node's upgrade, the last eight days and the older days are added up again, newest first and at the usual pace. Windows keep their figures meanwhile, but may not be `final`.
Four agents with 120 hours of 200 counters took 27 s of CPU in all for an upgrade from be262857, against 3 s for a restart, and those hours were `final` again 40 s after the last (one run).
The journal gains a frame that earlier releases skip.
