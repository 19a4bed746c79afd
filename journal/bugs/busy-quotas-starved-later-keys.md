# Busy quotas starved later keys

**How it showed.** Beside 20,000 light customers, a tester's quotas of 600 admitted up to 2,379, and nothing was reported.

**The cause.** A list had room for 8,192 changes, and the root always filled it from the ledger's first shard.

**The fix.** Use that spends a quota is always published at once. The 8,192 places go to the other keys by how long they have waited, and by how much of what is left they have used. Taking shards in turn was not built: with 130,000 keys a spent quota would wait for 16 epochs.

Two more ceilings came before the stated one. A shard held 512 keys, which is the mean at 131,072, so a root forgot 13,184 of 130,000. It now holds 640. And sampled counts could take all the room in a node's report, so that the last shards' use never left it.

**The cost.** A list has a row for each quota that was spent in its epoch, however many. A full ledger can take a quarter more memory. With over 8,192 busy keys the root holds more than a thirty-second of what is left, which its lost disk would lose.

**Tests.** `limit.TestQuotasCloseInTimeBesideACrowdOfLightKeys` and `limit.TestEveryKeyOfAFullLedgerIsPublishedInTurn`.
