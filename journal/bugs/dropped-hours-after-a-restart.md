# Hours that were dropped for room turned final after a restart

**Found by** a tester, on three real agents with `--max-history 4MiB` and an import of 48 hours.

**How it showed.** The window had 10,450 of 26,400 and was open. After each node had restarted in turn it was `final` at that figure, and `history_full` was gone.
`/v1/history` by the hour gave 19 steps, with no sign of the other 29.

**Cause.** Only the process that had evicted the rows knew of it. And a step with no row was taken for one with no writes.

**Fix.** The store keeps a record of the dropped times (`settle/dropped.go`), in a file `dropped` that is written before the deletions. Earlier releases leave that file alone.
The warning goes on after a restart, unless the ceiling has been raised.
A read by steps gets a row of no weight for a dropped step. The history gives its other steps, and ends with `truncated`, or is 503 if there are none.

**Wrong guess.** That the replica which serves a step has always dropped it itself. In one real run only metric shard 0 had 16 of the hours: the window was owed, but those steps were left out. The reader now reports such steps too.

| Other option | Why not |
| --- | --- |
| Save the floors | They decide which rows a node takes, so a raised ceiling would never get the old ones back. |
| A frame in the rows' journal | A rollback drops it. |
| Refuse a history that has a dropped step | A week's graph would show nothing for the sake of its first hour. |

**Left.** The record is not sent, so replicas with new disks or none do not have it. Nor does anything show evicted hours of over eight days ago: the reply has no field that tells them from a passing doubt.
PromQL has no samples for dropped steps, and no warning.

**Tests.** `settle/dropped_test.go`, `rowstore/dropped_test.go`, `render/dropped_test.go` and `faults/window_dropped_test.go`.

**Cost.** One small file is replaced with each write that evicts more than detail. Windows of a dropped time stay open on that node for up to eight days, even if peers have given the rows back.
