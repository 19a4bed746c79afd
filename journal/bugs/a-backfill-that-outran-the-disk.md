# A backfill that outran the disk

**Found by** the check that opened this round, on a real agent.

**How it showed.** With no fault, a lone node kept 618,000 of 780,000 dated writes, and owed nothing.

**The cause.** Each row is added up through seven levels, as fast as the processor allows. Once 32 MiB waited for the disk, the store dropped further rows and told only the operator. The node's index still had them, and the log deleted them a minute later.
A row that the store lost to damage was not put again either, until a restart.

**The fix.** The store drops nothing. Sums wait for the disk, and a node's own rows wait in the log while the store is full. The log also puts again any untaken row that the store has lost. See [the rule](../letting-go-of-a-row.md).

**Its cost.** A backfill settles at the disk's pace. Up to 48 MiB may wait for a failed disk, where 32 did.

**Tests.** `TestRowsThatFindNoRoomArePutAgain`, `TestRowsThatAStoreLosesInACutArePutAgain`, `TestRowsWaitForADiskThatFailsOrHangs` and `TestAStoreLagsUntilItsDiskHasCaughtUp`.
