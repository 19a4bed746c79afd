# Which library keeps the rows

Settlement's rows are small or large values under short keys. Most are replaced several times and then expire by the hour or the day. The node has its own index, and peers send a lost row again.
So the store needs little: it must never hold up the node or give a wrong row, and must fit an agent that idles under 25 MB resident and 4 MB private.

## The candidates

`lab/rowstores/compare.sh` gives each the same work. A keeper of 39 processes takes six versions of each one's row a minute, for an hour, with a sync after each batch. It also takes 40 rows of 500 KB. The rows come to 20.5 MB.
Each figure is from one run.

| | A file for each row | bbolt 1.5.0 | Pebble 2.1.7 | pogreb 0.10.2 |
| --- | --- | --- | --- | --- |
| The program, MB | 2.1 | 2.3 | 17.0 | 4.8 |
| Syncs | 14,080 | 727 | 533 | 360 |
| Written, MB | 22 | 100 | 154 | 30 |
| On disk, MB | 29 | 23 | 25 | 22 |
| Idle after listing the keys, MB resident (private) | 2.9 (0.9) | 13.4 (1.0) | 23.4 (5.8) | 8.1 (2.4) |
| A write that fails | An error | An error | The process exits | An error |
| 20 stretches of 64 bytes overwritten, ten times | 20 wrong rows each time | 8 to 12 wrong rows, and one panic | It never opens | It does not open 8 times, and has wrong rows in the other two |

A failed write was made with a limit on a file's size. A hung disk blocks the caller in all four, so that is left to the code around them.
Pebble's cache and memtable were set to 1 MB each. Badger and SQLite were not measured.

Pebble alone would use up the agent's memory, and ends the process on a full disk. pogreb mostly loses everything to a little damage. Single files take twenty times the syncs. bbolt's faults can all be handled from outside, so it is bbolt.

## What is around it

- **A checksum in each value,** since bbolt has none for its data.
- **A file for each hour of minutes, and two for each day.** bbolt never gives room back, and one bad page can cost a whole file. An expired file is deleted, and so is a damaged one.
- **Weights in a bucket of their own, and files closed 200 ms after use.** bbolt's 13 MB were mapped pages of bodies, which listing the keys had touched. Readers have since [stopped mapping files](bugs/a-page-fault-on-a-hung-disk.md) at all.
- **One goroutine writes, a second after a change.** Up to 32 MiB wait for it. A keeper therefore acknowledges a row before it is on disk, and the row's process keeps its own copy for a minute more.
- **The ceiling counts bodies with an allowance for bbolt's pages.** The first allowance was too small: rows of 100 bytes took 114% of it.

## A wrong guess

Recovering from bbolt's panics seemed enough, and 40 damaged files agreed. With 4,000, one flipped bit in a page's length made bbolt list billions of pages as free, and the process ran out of memory, which nothing recovers from.
Each file's pages are now checked before the first write to it, and all 4,000 pass. A flipped bit that made a branch point back at itself would still loop. None of the 4,000 did.

## A journal in front

An idle agent in a fleet of ten wrote 0.92 GB a day. A commit of bbolt's writes about eight pages with two syncs, however small its rows are. Each sync of the write log also synced its folder.
Changes are now appended to `recent.log`, at one page and one sync, and move to bbolt at 256 KiB. The folder is synced only for a new file.

| Ten real agents, GB a day each | Before | After both |
| --- | --: | --: |
| Idle | 0.92 | 0.20 |
| Taking writes | 1.18 | 0.31 |
