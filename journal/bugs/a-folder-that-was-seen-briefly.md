# Writes in a folder that was seen only briefly were not awaited

**Found by** a tester, on real agents, at two starting times of three.

**How it showed.** A node stopped, ran on an empty folder, was cut off, and crashed. It returned on its first folder. A minute was final with 36 of 42, and later grew with no sign.

**Cause.** A crash can leave a log two epochs short, so a sighting within two epochs of its end passed for the log's own process. That slack applied after a clean stop too, and to rows that name another disk. The second process could become awaited within it.

**Fix.** A log that stopped cleanly has no slack, and nor have another disk's rows.

**Test.** `faults.TestWritesInAnotherFolderAreAwaitedHoweverBrieflyThatWasInTouch`. Of 168 throwaway timings 16 failed before, and none after.

**Cost.** A restart may read its own name's rows once more.
