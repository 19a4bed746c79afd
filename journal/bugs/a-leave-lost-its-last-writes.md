# A leave lost its last writes

**Found by** the review of 78fb152.

**How it showed.** With no fault at all, an epoch ended on 3,000 of 3,600 labelled hits after one node ran `peerstat leave`. A node that was cut off at the close exited with status 0 and no warning.

**Cause.** A leave had a way out of its own. It exited once it held any total, even its own minority's, and handed no summary over. A stripe that was counted afresh then lacked it.

**Fix.** A leave takes writes until its last close, and then stops exactly as at SIGTERM. If nobody has its readings by the end, the agent says so and exits with status 6, after which the unit does not restart it.

**Tests.** `TestTheRootOfAStripeLeavesWithoutLoss`, `TestANodeThatLeavesOutlastsAShortCut` and `TestALeaveThatNobodyHearsIsAnError`.

**Cost.** Writes between the close and the exit get 503, where they got `counted: false`.
