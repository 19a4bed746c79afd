# Retries that counted twice with no flag

**Found by** independent tests of retries, and listed as a known issue. A retry whose first try no reachable node knows of must be taken, or it may be lost. It can always be flagged, and in these cases it was not.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| An empty disk after over six hours away | Keepers were asked for six hours. | They are asked for six days, and the retry is a duplicate. | `faults.TestARetryIsKnownOnAnEmptyDiskAfterEightHoursAway`, `own.TestARetryIsKnownDaysLaterThoughOtherProcessesRanMeanwhile` |
| A snapshot inside a cut, whose process ended before the heal | What it had guessed was in memory, and its own epochs made the log pass for whole. | The question and the guessed metrics are logged, and are in a mark. | `own.TestASnapshotThatWasBelievedInsideACutIsFlaggedByALaterProcess`, `...ThoughItsDiskIsLost` |
| A snapshot from within two epochs, and then the first disk again | The snapshot passes for the log of a crash. | The returning log flags its own last writes, unless their process ran on. | `own.TestAWriteIsFlaggedIfItsLogReturnsAfterAnotherHasRun` |
| An undated retry after 32 numbers and a minute | The feeder's flags had ended. | Each further metric is flagged once, at the time of the loss. A window with both tries has that time. | `faults.TestAWindowWithBothTriesOfALateRetryIsFlagged` |

**Options that were not taken.** To flag every undated write for six days would keep a plain `curl` feeder `incomplete` for that long. To flag each write inside a cut would do so after every plain restart there. To refuse them would refuse new writes too.

**Cost.** A new log's first question takes one more read, for that node's own rows only, unless a stop in the last six hours has passed its feeders on. A feeder that uses an old id from 1 again within six days, on an empty disk, now gets duplicates, as it does on the same disk.
A minute that was final can gain a flag.
OTLP at first waited for that read too, and an audit then saw one 503 too many after a mass restart. An empty result is slow while a keeper is away. In 150 simulated restarts of 8 nodes in 12, the wait passed 4 s in 120 fleets, and in none before.
Only named writes wait for that read now, and OTLP's waits are as they were: 1.9 s at most.

**Still open.** The flagged retries do count twice. Rows add writes up, so a first try that turns up later cannot be taken out again.
