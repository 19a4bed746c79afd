# Entries that a start could not read

Found by reading every place in `own` and `wal` that goes on after an error.

| Where | What happened | Now |
| --- | --- | --- |
| A start cannot read a row's entries, as for want of descriptors | The node said that it had sat out those epochs, so their minute could be final without the writes. They waited for the next start. | They are read again at each close. The epochs stay uncovered, and numbered writes wait for up to two minutes. |
| A checkpoint is intact and does not decode | The entries that it covered were skipped, and the stream could be deleted. | The entries stand in for it. |
| A snapshot is intact and does not decode | It was replaced by its later entries. | It stays, and is waited for and reported. |
| A finished row cannot be read after the start | Nothing was reported. | `log_damaged` |
| A replica's copy of a row with gaps does not decode, or the log cannot be read again | The row with gaps replaced that copy. | It is held back. |
| A row of an earlier process does not decode in the check of the log | Its marks were passed over. | Positions are withheld, and possible retries flagged. |
| Input with no receipt overflows a counter while the node sits out | It was logged, and dropped at the close. | It is refused, as in a counted epoch. Such an entry of an earlier log flags its metrics. |
| Two pages cannot be added | The second was dropped. | A late row ends before that can happen, and the sum would say that it has lost input. |
| An hour of a backfill is damaged | Only its first minute was flagged. | All are. |

An operator who deletes a file that is waited for ends the wait, and its minute is flagged as after damage.

## Tests

`own.TestEntriesThatAStartCannotReadKeepTheirEpochOpenUntilItCan`, `own.TestNamedWritesDoNotWaitForEverForUnreadableEntries`, `own.TestDeletingUnreadableEntriesEndsTheWaitAndFlagsTheirMinute`, `own.TestACheckpointThatDoesNotDecodeGivesWayToItsEntries` and `own.TestALoggedWriteThatOverflowsFlagsItsMetrics`.

## Cost

While a file cannot be read, the node excuses itself from no epoch, so the minutes of its downtime stay owed too.
