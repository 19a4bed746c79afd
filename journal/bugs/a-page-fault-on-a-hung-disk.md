# A page fault on a hung disk stopped the whole agent

**Found by** an independent test of the core. It is **open**. No fix has been built. `TestRowsAreReadBySystemCalls` is expected to fail. It shows only the cause, since the effect needs a device that hangs.

**How it shows.** An agent's ext4 volume lay on a device that hung for 35 s, and its files of rows were out of the page cache. Of 12 writes, 11 got no receipt, `/healthz` did not reply, and the fleet said `partial`.
That happened in 5 of 6 trials with a reader of the week, and in 2 of 3 with none. With the files cached, all 307 writes of three trials got receipts. No figure was wrong.

**Cause.** bbolt reads through mmap, and each time one thread stood in a page fault. By reasoning, Go cannot preempt that thread, so the next collection never gets to stop the world. A hang inside a system call does no such harm.

**Left to try.** Read a file with `pread` before bbolt touches it, which only narrows the gap. Or keep rows in a store that does not map its files, which changes a stored format.
