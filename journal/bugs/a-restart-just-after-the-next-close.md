# A restart just after the next close lost the epoch before

**Found by** a tester, on real agents.

**How it showed.** Six agents all got SIGTERM about 10 s after a close, and were back within a second. That epoch's labelled total had been 63, and ended as 15 or `not converged`.

**Cause.** Once the next epoch has closed, a summary that the total counts is settled, and is not handed over. Only what was handed over was saved. So when the whole fleet stopped, the total went and nothing could make it again.

**Fix.** A stop that begins before an epoch's last total saves the node's own summary of it, settled or not.

**What failed.** Asking at each save whether it could still count. A stop's last save can come after that moment, and two nodes of nine then dropped it.

**Three more causes.** Two testers then lost labelled readings in 17 of 23 such restarts, with all agents back by 13.3 s. We had wrongly filed that under [saved readings](saved-readings-and-the-freeze.md).

| Cause | Fix |
| --- | --- |
| New processes took the whole headline from old ones that were still stopping. So they froze at 12 s, though the stripe had no total any more. | In a new process a stripe goes on until 14.5 s, unless it has had a majority's total in good time or as old news. |
| Only a node's own settled summary was saved, so that of a node which had stopped or left went with its adopters. | Adopted ones are saved too. |
| An agent with no data folder neither saved its settled summary nor handed it over. | It hands it over. If the whole fleet stops at once and none is back in time to take it, it is still lost. |

On real agents that epoch was then whole in 24 of 24 restarts, against 7 of 24 beside them.

**Tests.** `TestARestartJustAfterTheNextCloseKeepsTheEpochBefore`, `TestAQuickRestartAfterTheNextCloseKeepsTheLabelledReadings` and `TestANodeWithNoDiskHandsOverASettledEpoch`.

**Cost.** A fifth of all stops save one more summary. A whole fleet that stops later still, in an epoch's last 3 s, loses it with the rest of its history.
