# Formats that had drifted from e10c37fd

**Found by** reading the code for another fix, and by an independent test of upgrades.

**How it showed.** After an upgrade from e10c37fd by SIGKILL, 0 of 1,000 `saved` writes counted, in a `final` minute. After a clean one, dated writes that had settled read 0 of 300. A rollback once made e10c37fd panic. No release had this.

**Cause.** Some mends were written before e10c37fd counted as released, and changed four encodings in place.

| What | The change | Now |
| --- | --- | --- |
| The log's entries | Each began with its number. | Such files have a new name, which e10c37fd ignores. Its own files are still read. |
| A row's snapshot | It began with its weight. A misread row was heavy and empty, so it replaced the good copy. | The old bytes again. Only a damaged row's remnant states a weight. |
| A silent node's entry | A time came before its label. | It comes after. |
| A wide fleet's counts | A number came before those of the unlisted regions. | It comes after. |

We found the last two by comparing both versions of the specification, line by line.

**Tests.** `own.TestTheRowsInALogOfe10c37fdOpenWhole` opens files that e10c37fd wrote. The others are `roster.TestASilentNodesEntryHasOnlyGrownSincee10c37fd` and `total.TestTheUnlistedRegionsInATotalOfe10c37fdAreRead`.

**Cost.** After a crash and a rollback, the crashed epoch's writes waited in the log until the next upgrade. So the log has [the old frames again](a-rollback-after-a-crash.md).
