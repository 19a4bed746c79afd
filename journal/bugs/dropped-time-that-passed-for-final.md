# Time that was dropped for room passed for final

**Found by** testers, on three real agents with `--max-history 4MiB`, and by a random check that was written with the fix.

| Trigger | How it showed |
| --- | --- |
| An import of 72 hours, late in a minute | All of it was lost, and its window was `final` with nothing. |
| New disks after time was dropped | The day was `final` and short. |
| Dropped time that is over eight days old, or evicted hours of an old day | The same. |
| A history by days, or by minutes that had been evicted | Steps were left out, with no `truncated`. |
| One small node refuses a region's sum, and the replicas have room | The hour was `final` with 7 of 8 writes. |

**Cause.** The record of dropped time stayed on the node that had evicted, had only readers' rows, and ended after eight days. A reply could not tell dropped time from a passing doubt, so age overrode both.
The tree's dated rows could be evicted as soon as their minute of booking ended, which is before they are added up.

**Fix.** [Dropped rows leave marks](../marks-of-dropped-rows.md), which travel with the history. A reply flags each step that has dropped time. Such a window is `partial`, warns, is refused to safe reads, and never turns `final`.
The tree's rows stay for two minutes, so an import keeps its newest hours.

**Tests.** `settle/dropped_test.go`, `render/dropped_test.go`, and `faults/window_dropped_test.go`, whose last test draws ceilings, imports and new disks.

**Cost.** A full store may pass its ceiling by two more minutes of the tree's rows. A record is as a rule a few kilobytes, and is sent to a few peers when it changes. A calm fleet sends nothing more.
