# A restart that cancelled no stop

**Found by** the review of 78fb152.

## How it showed

Of twelve nodes, four crashed. Four others were restarted cleanly, on disks that had missed the last save. A minute later the answer was `converged`, 8 of 8, with four `departed`.

## The cause

Each start cancels a stop, unless it follows a crash. A disk that missed its last save says that the process crashed, so the successor reported no start, and the stop stood.
The eight that were counted then passed for all that were left.

## The fix

The ledger overrules the disk. A process reports its start whenever the ledger holds a stop that may be its predecessor's, until a majority's total has held that report.
It does so too if it learns of the stop late. Stops from after its own start do not concern it.

`TestRestartsOnDisksThatMissedTheStopHideNoCrash` shows it.

## The cost

The ledger knows who stopped only by a small Bloom filter. A node that did crash may cancel another's stop, and `expected` is then one too high until that node ages out.
