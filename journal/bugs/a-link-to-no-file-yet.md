# A link that moved before its target was made failed the follower

**Found by** a tester, on real agents. Every line was counted, but the epoch was flagged and the exit status was 1.

The follower [counts what arrives at the log's path](logs-that-came-and-went.md). It counted the link, found no file to read, and concluded that one had come and gone.

A link is now not counted if it leads to a missing name in a folder that was being watched, and no event has had that name since the last look.
A link to a missing file in another folder is still doubted, since nothing tells whether that file has already gone.

**Test.** `TestALinkThatMovesBeforeItsTargetIsThereIsDoubtedOnlyIfThatHasGone`.
