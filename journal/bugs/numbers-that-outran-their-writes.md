# A feeder's numbers outran its writes

An independent test of the core found three faults in what peers know of a feeder.

## Lost writes were called duplicates

A feeder backfilled 240 minutes, and 4 s after the close its node crashed and lost its disk. All 240 retries were duplicates, and the window was `final` with 197.
A mark rides in the open minute's row, which leaves first. Each dated minute is a row of its own, and may leave much later.

A mark now names the dated rows that no peer has taken, with their numbers. The next process asks the keepers for those rows, and believes only the numbers of those that it finds. A stop whose rows are missing is awaited as a crash is.
Two other ways were rejected without a trial. To hold a mark back until its rows have left would double the writes that did leave. A mark in each dated row would have every start read six days of rows.

On real agents 74 of the 240 retries were then duplicates, and the window had 240. The fix adds about 14 bytes to a mark for each such row, and one read when rows are missing. Past 2,048 rows, the oldest numbers are refused after a crash.

`TestADatedWriteIsADuplicateOnlyIfItsRowHasLeft` shows it. The finder also saw `step=1m` lack more minutes than the window did, which has not been traced.

## Undated writes after a cut

The newest minute leaves first after a cut, with the numbers of all earlier writes. So marks now name untaken rows of undated writes too, but for the row that they ride in. A calm day's marks do not grow.

A patch of 14 lines passed the unit test, and was wrong. It looked rows up by their minute, but real keepers give one row for each boot unless a read has a step. It would have taken every such write for lost, and counted its retry twice.
The process now reads the hours and then the minutes that the marks name. If an hour weighs more than its minutes, those have expired, and a retry is refused since nobody can say.
An isolated node would have listed a run for each feeder and epoch without end. Past 512, the oldest become one run for each feeder, whose retries are refused too.

`TestAnUndatedWriteIsADuplicateOnlyIfItsRowHasLeft` shows the fault, and `TestRetriesAreKnownOnceTheMinutesOfACutHaveLeft` holds the reads against real keepers.

## A log's numbers were thrown away

A node crashed with numbers 1 and 2 in its log, took 3 on another folder, and came back. The later mark replaced the log's account, so 1 and 2 counted again: 122 for 111, flagged.
The log now fills that mark's gaps, and the case gives 111. Its numbers above the mark's highest are still dropped, since a feeder that has begun again would have new writes swallowed.

`TestALogsNumbersOutlastARunOnAnotherFolder` shows it.

## Feeders that made room had no mark

Of 1,500 feeders in one epoch, 476 left the table before the close, and counted again after a crash, flagged. Each now leaves its mark for that close, and all 1,500 retries were duplicates.
A row's marks still end at 256 KiB. Past that, only a clean stop passes the numbers on.

`TestPeersLearnOfFeedersThatMakeRoomWithinOneEpoch` shows it.
