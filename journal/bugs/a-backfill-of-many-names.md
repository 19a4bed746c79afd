# A backfill of many names

A tester sent two dated requests with the same 4,900 counters, to the two ends of an old hour of 2 s epochs. Both were confirmed and logged. The hour was final with 1 order of 201.
Twenty requests with 98,000 names in all, 1.2 MB, took an agent past 768 MiB, and so did every start on its folder.

## The cause

A period kept 32 bytes for each metric in each epoch, which its encoding hid, since that has runs. So the decoder refused a period whose metrics times epochs passed 2^23. The encoder had no such limit, and a row that did not decode was added up as an empty one.
The limit of 5,000 names was checked for each dated request alone.

## The fix

- Counts are runs in memory too (`summary/timeline.go`), so the decoder needs no limit, and reads the rows that be262857 stored.
- A period of over 2^23 is made coarse, as every hour's sum is, so that be262857 still reads what this release writes.
- A node takes 40,000 new counters' names an hour in dated writes, which is what one metric shard holds. More are refused before the receipt.

See [the ceilings of a row](../the-ceilings-of-a-row.md).

## Tests

`faults.TestWhateverIsConfirmedAtTheCeilingsIsKept`, `summary.TestAPeriodOfManyNamesAndEpochsTakesLittleMemoryAndDecodes`, `summary.TestReportersAddUpEpochByEpoch` and `own.TestTheCeilingOnDatedNamesBeginsAnewEachHour`.

On real agents both hours had every order. On the folder that took be262857 past 805 MB, the agent peaked at 111 MB and delivered all 20 requests.

## Cost

A coarse minute only bounds how many nodes reported each metric, so its coverage may be too low.
