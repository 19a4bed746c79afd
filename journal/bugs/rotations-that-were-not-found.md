# Rotations that were on disk and not found

**Found by** the check that opened this round, on real agents.

A rotation during a restart lost its lines, with a warning.

| When | Cause | Fix |
| --- | --- | --- |
| It was named like `access.1.log` | Only a number at the end of a name was known. | A date, or a dot and a number, may come before the extension. `access-2.log` is left alone, since it is more likely a worker's. |
| It lay beside a link's target | Only the link's folder was listed. | The target's is too, under the target's name with and without its date. |
| It was gzipped, and there was no temporary folder | Archives were unpacked to a file. | They are read in place, through a window. |

**Tests.** `TestRandomSchedulesOfRotationsAndKills` has these names and links. `TestALogThatWasEmptyAtTheStopIsReadFromItsArchiveWithNoTemporaryFolder` has the last row.

**Cost.** An archive is unpacked twice: once to check and measure it, and once to read it. A live log named `access.2.log` now flags the metrics of `access.log` at a restart.

**A tester then found** that such a log was also counted while `access.log` was empty, and kept it flagged. It is no longer held open from the start. `TestAnotherWritersLogWithANumberBeforeItsExtensionRaisesNoDoubt` shows it.
