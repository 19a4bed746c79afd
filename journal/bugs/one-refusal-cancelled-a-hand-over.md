# One refusal cancelled a whole hand-over

**Found by** the review of 78fb152.

**How it showed.** A node that stopped just before an old epoch's deadline lost its open epoch. So did every later stop of a node that had saved readings under a shorter `--epoch`.

**Cause.** A refusal did not say what it refused. A peer that turned down one summary, as too old or as centuries ahead, was taken to have turned down all, and the transfers to it were cancelled.

**Fix.** A refusal of one summary names it. Only a peer that is stopping refuses everything, and only until its next process is heard. One that has yet to join says nothing, and is asked again.
A stopping node also offers no summary that cannot count any more, so a peer of 78fb152, whose refusals name nothing, has none to refuse.

**Tests.** `TestAStopAtADeadlineHandsOverTheOpenEpoch` and `TestReadingsSavedUnderAnotherEpochLengthSpoilNoLaterStop`.

**Cost.** Up to 18 bytes more in a refusal.
