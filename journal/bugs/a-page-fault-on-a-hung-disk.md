# A page fault on a hung disk stopped the whole agent

**Found by** an independent test of the core.

**How it showed.** An agent's ext4 volume lay on a device that hung for 35 s, and its files of rows were out of the page cache. Of 12 writes, 11 got no receipt, `/healthz` did not reply, and the fleet said `partial`.
That happened in 5 of 6 trials with a reader of the week, and in 2 of 3 with none. With the files cached, all 307 writes of three trials got receipts. No figure was wrong.

**Cause.** bbolt reads through mmap, and each time one thread stood in a page fault. Go cannot preempt that thread, so the next collection never gets to stop the world. A hang inside a system call does no such harm.

**Fix.** The files keep bbolt's format, but `rowstore/pages.go` reads them with `pread`, so no reader maps one. bbolt still makes every commit.
Before that, the writer reads the pages that bbolt will use: the branches, the free list, the leaves of its keys, and the neighbours of those that lose a key. A hung disk therefore stops it in a system call.
Those reads also check the pages, which replaces the check of a whole file before its first write. The timer that closed idle maps has gone too.

| Option | Why not |
| --- | --- |
| Read ahead for readers too, and leave the reading to bbolt | By reasoning, a cached page can be locked by a write that hangs, and a fault waits for that lock where `pread` does not. |
| Read or lock the whole file first | A file can have hundreds of megabytes, and a start would read all the history. |
| Write the tree ourselves, or use another store | A mistake there loses data, and another format would end rollbacks. |
| Run bbolt in a second process | It would add a process's memory to every agent. |

Only the fix was built. It was tried on ext4 over a loop device whose backing store hung for 20 s, with only the first two pages of each file cached, and three readers of old windows.

| Three trials each | Writes with a receipt | Without | `/healthz` |
| --- | --- | --- | --- |
| Before | 0 | 3 in each, at 6 s apiece | Never replied |
| After | Over 90 in each | 0 | Always replied |

Totals were exact afterwards, and e10c37fd read the same totals from the new build's files.

**What is left.** The kernel could evict a page in the moment between its reading and bbolt's use of it, just as the disk hangs. That was not seen. The program's own text is mapped too, so the disk that it was started from must not hang.

**Cost.** Each read of a row opens its file. A commit reads all of that file's branches. A file is rewritten in steps of 8 MiB with two syncs each, where the whole took one. None of these was timed.
By reasoning, a sector that cannot be read used to pass for damage, and its file was deleted. Now the file is kept and tried again, since the error may pass. If it never does, the node reports `rows_unsaved` until the file or the disk is replaced.

**Tests.** `TestRowsAreReadBySystemCalls`, `TestABranchThatLeadsToItselfIsDamage`, and `TestAWriteTouchesOnlyPagesThatWereReadAhead`, which blanks every page that was not read before it lets bbolt commit. `TestDamageNeverGivesAWrongRow` also passed with 1,500 damaged files.
