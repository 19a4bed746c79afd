# Positions that did not fit a row

A tester stopped an agent that had 200 feeders with positions of 2,000 bytes, and started it on an empty folder. 71 of them got no position, with no sign.

**Cause.** A row kept 256 KiB of marks, and the stated ceilings come to 2.2 MB.

**Fix.** Marks may take all the room that a row has beside its figures, which is 2.4 MB. Feeders that also have dozens of gaps in their numbers can still pass that, and then lose their positions but keep their highest numbers.

**Test.** `own.TestEveryFeedersLongestPositionOutlastsAStopAndAnEmptyDisk`.

**Cost.** Such a stop has up to 2.4 MB more to hand over.
