# Large minutes filled the history in ten minutes

**Found by** a tester, on three healthy agents that each wrote one counter of 240,000 series with UUIDs as values.

**How it showed.** The default gigabyte was full after ten minutes, and the open hour's minutes were then evicted. Each node wrote 500 to 600 MB a minute.

**Cause.** Each node holds about twelve rows of a minute, and each spelt the same 8 MB of labels. bbolt also rewrote up to three large neighbours with each row, since it splits no leaf of under five keys.

**Fix.** A store that would have to evict recent minutes packs them first, as patches against one another. Four small keys after each large row give it a leaf of its own. See [large rows](../large-rows.md#on-disk).

**Tests.** `rowstore.TestAnHourOfLargeMinutesFitsOnceTheyArePacked`, `rowstore.TestALargeRowIsWrittenWithoutItsNeighbours` and `settle.TestAFullStoreEvictsNoRecentMinuteWhileItPacksThem`.

**Cost.** be262857 does not see packed minutes, and leaves them alone. A store that packs takes more CPU, and up to 20 MB for its bases.
