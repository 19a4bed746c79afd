# Two folders of one fleet

A tester restored a fleet under a later key alone, took writes, and then added the old key as `rows_foreign` advised. A window that had been final with 188 writes had none, and no problem was reported.

## The cause

Each key had its own folders for the log and the rows. Once both opened, the older was used and the other ignored. A start that could not read `--data-dir`, or a backup that followed the link `log`, left a second folder too.

## The fix

A start moves the rows of any second folder into the first, keeps the heavier of two copies, and deletes the second once that is on disk (`store.FleetFolders.Seconds`, `own.Book.Absorb`). If it cannot, it leaves the folder and reports that.
The second log's table of feeders is not merged. Its rows carry their marks to the replicas, as after any run on another folder.

## Tests

`agent.TestTheHistoriesOfTwoKeysAreBothKeptOnceBothKeysAreHeld`, `agent.TestAnOperatorsLinkToTheLogIsNoSecondLog` and `own.TestBothLogsOfAFleetAreDeliveredOnce`.

## Cost

That one start copies the second folder before it joins. The ledger of quotas still uses only the older folder.
