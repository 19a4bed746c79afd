# The memory of large rows

`TestWindowsOverNewSeriesExhaustNothing` went over its 128 MB in about one run in eight. We took a heap profile whenever an agent's live heap reached a new high.

## Causes

- **Spare copies queued up.** A minute's row has a new version, here of 1 to 2 MB, in every epoch. When a keeper was slow to reply, each version sent its own spare copies, behind those of the last. Requests, half-received messages and old versions took 35 to 40 MB of a heap of 65 to 73.
- **Two reads each kept a sum.** A window of live answers held 12 MB while it waited for a keeper's read to end.
- **Sums left much garbage,** and the collector counts what is allocated during a cycle as live.

## What each step gave

Each row has 12 runs, three at once on three cores. The builds took turns.

| Build | Peak, MB |
| --- | --- |
| Before | 101 to 117 |
| Large reads take turns, and folding copies no series | 96 to 123 |
| And no spare copy leaves behind an older version's | 96 to 106 |

So only the last step is shown to lower the peak. We first blamed a keeper's sum, since two peaks came just after a minute's end, but the profiles did not bear that out.

A keeper's sum of three full rows allocated 182 MB. Folding without copies made that 162, and sizing the dictionary's lists from their first items 116. The result has the same bytes.

The rule on spares first held for any row longer than a datagram, and the table was measured with that. It held back spares of 10 KB rows three times in
`TestWindowsOutliveADeployAndAScaleInOnBusyHosts`, which then failed with a node that had not restarted, as [some of its draws](slow-stops-on-busy-hosts.md) do anyway. We did not trace one to the other.
To delay a small row's copy saves no memory to speak of, so the rule now begins at 64 KiB. `TestVersionsOfALargeRowDoNotQueueUpInMemory` holds it.

## A peak that goes by the time of day

The test then took 136 MB in one whole run, and 129 to 134 in four runs that began together. Other phases of the minute, other names, a frozen disk, and the same minute of other tens all gave 90 to 112.
With the clock shifted to the very second of that run it came back every time, on be0be60f too. The reader is then the keeper that adds three full rows at the end of the test, and that sum took 47 of its 88 MB.

| Build, at 2027-01-09 21:01:47.7 | Peak, MB |
| --- | --- |
| be0be60f | 131, 132, 135 |
| A sum lets go of its parts' series before it folds, and sizes its map once | 119 to 127, in 5 runs |
| And three or four rows of over 1 MiB are added two at a time | 107 to 128, in 6 runs |

The last prunes such rows once more, and may fold other values. `body.TestFullRowsAreAddedTwoAtATime` holds it. The margin at such a moment is still thin. Two of about 22 times of day that we tried were such moments.

## Not tried

- Counting spares against the limit of 1 MiB in flight. A request to a dead keeper would then block the copy that replaces it.
