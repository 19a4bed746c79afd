# The last save was abandoned

**Found by** the review of 78fb152.

**How it showed.** On a disk whose sync took 400 ms, a lone agent exited with status 0 and had saved nothing. A lone agent whose folder held another node's state never saved at all.

**Cause.** The state was saved only after the hand-over, and the exit waited 300 ms for that. The folder was not synced, so a power loss could undo the rename. The guard that keeps a start with the wrong key from overwriting good contacts made no exception for readings.

**Fix.** The agent saves as soon as it begins to stop, beside the hand-over, so a kill during a long wait loses nothing. It saves again at the end, without the adopted summaries that peers have taken.
If any readings have no taker it waits for the disk, up to 26.5 s in all, and exits with status 6 if they are not on it. Readings overrule the guard, since contacts can be found again.

**Tests.** `TestAStopWaitsForASlowDiskToTakeTheReadings`, `TestReadingsAreSavedBeforeTheHandOverEnds`, `TestAStopThatLosesReadingsSaysSo` and `TestReadingsAreSavedOverForeignState`. No test cuts the power, so the folder's sync is untested.

**Cost.** Two syncs for each save, and up to two saves for each stop. An agent with `--data-dir ""` and no peer now exits with 6 if it holds readings.
