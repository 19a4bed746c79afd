# A restart just after the next close lost the epoch before

**Found by** a tester, on real agents.

**How it showed.** Six agents all got SIGTERM about 10 s after a close, and were back within a second. That epoch's labelled total had been 63, and ended as 15 or `not converged`.

**Cause.** Once the next epoch has closed, a summary that the total counts is settled, and is not handed over. Only what was handed over was saved. So when the whole fleet stopped, the total went and nothing could make it again.

**Fix.** A stop that begins before an epoch's last total saves the node's own summary of it, settled or not.

**What failed.** Asking at each save whether it could still count. A stop's last save can come after that moment, and two nodes of nine then dropped it.

**What remains.** On real agents 4 of 16 such restarts still lacked some nodes' labelled readings. Those nodes' stops had taken 1.8 s, so they were back 12 s after the close, when the others had made their last total.
That is the known issue of [saved readings](saved-readings-and-the-freeze.md).

**Test.** `TestARestartJustAfterTheNextCloseKeepsTheEpochBefore`.

**Cost.** A fifth of all stops save one more summary. A whole fleet that stops later still, in an epoch's last 3 s, loses it with the rest of its history.
