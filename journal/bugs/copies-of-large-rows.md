# Copies of large rows

**Found by** `TestWindowsOverLongLabelsExhaustNothing`. It is still **open**: the peak is lower, but far from 128 MB.

**Causes.** We took a heap profile at each new high of the live heap.

- A keeper had 80 MB for [one reply that could not fit](a-page-of-large-live-rows.md).
- A commit of rows took 54 MB. Of that, 23 were leaves that bbolt copied in order to widen its map. A backlog of up to 48 MiB would have gone in one commit, with two more copies of itself.

**Fix.** The first has its own entry. The map is now wide enough from the start, and a commit takes up to 8 MiB of rows (`TestABacklogIsWrittenAPartAtATime`). Readers no longer [map files](a-page-fault-on-a-hung-disk.md) either. These were measured only together.

| Highest of five agents, on three cores, in turns | Run 1 | Run 2 | Run 3 |
| --- | --: | --: | --: |
| Before, MB | 262 | 214 | 254 |
| After | 172 | 172 | 224 |

**Cost.** A backlog takes two or three syncs for each 8 MiB, where it took so many in all.

## What is left

After those mends, but for the limit on a commit, the highest heap was 140 MB. It had 36 in a commit, 17 in messages coming in, 16 in layers, 16 in an encoding, and 12 in rows going out.
All of that is data which has been confirmed, so no refusal of requests frees it. The program's text is 29 MB, so 128 MB leaves about 90 for the heap.
bbolt keeps up to four rows in a leaf however large they are, and rewrites them all for a change to one. A minute's row is also sent whole in every epoch. To mend either would change a format.

## Tried for the other loads, and dropped

Two OTLP senders each sent 8,192 exponential histograms every eight epochs. At the peak no one holder had over 10 MB: it was series, their totals, waiting growth, late entries and the node's row.
The other load is that of `TestEveryLoadAtOnceExhaustsNothing`. The builds took turns, and each figure is one run's peak in MB.

| Build | Two slow senders | Every load |
| --- | --- | --- |
| As shipped | 138, 145, 135 | 195, 179, 194 |
| Large claims and large writes wait for the collector | 136, 141, 127 | 171, 197, 208 |
| And the budget is 32 MiB for 48, and the collector's limit 64 for 76 | 138, 136, 129 | 172, 200, 183 |

Neither holds the ceiling, and each costs collections on a host that is busy already.
