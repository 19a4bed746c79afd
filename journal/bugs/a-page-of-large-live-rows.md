# A page of large live rows

**Found by** a heap profile of `TestWindowsOverLongLabelsExhaustNothing`, in which a keeper had 47 MB of rows and a reply of 33 MB that it was about to throw away.

**How it showed.** Besides that memory, the labelled metrics of an old epoch could be "not available" though their rows were on disk. That takes stripes of about 1 MB or more, and a reader that is not the keeper.

**Cause.** Live rows are read eight epochs at a time. A keeper loaded and encoded the whole page, and only then found that it was over the 8 MiB of a message. The reader took that failure for the epoch's.

**Fix.** A keeper stops loading once a page cannot fit, and encodes no reply that cannot. The reader then asks for its one epoch. A peer's `ErrTooLarge` now arrives as that error, and not only as its text.

**Cost.** A read of such an epoch takes one more round trip, and its keeper loads 8 MiB in vain. The rows of one epoch may still be too large, if it has several versions of a huge stripe.

**Tests.** `TestAnEpochIsReadFromItsLiveRowsThoughItsNeighboursFillAMessage` and `TestLiveRowsThatCannotFitAMessageAreNotAllLoaded`.
