# A holding outlasted a rollback

**How it showed.** A tester had a key use 2,000 on a cut's small side, and stopped a node there. The others healed, rolled back to 0.2.0 and upgraded again. When that node returned, all showed 4,000 used.

**The cause.** 0.2.0 rewrites the ledger without [withdrawals or horizons](../a-sum-for-each-root.md#holdings). The stopped node never heard 0.2.0, so it kept a holding that was long booked, and nobody could withdraw it.

**The fix.** A ledger keeps the last time at which it heard 0.2.0, or opened its file. A holding with a stamp up to then is withdrawn as it arrives. The time is saved, and comes with each page of the ledger, so an agent on an empty disk has it too. A time in the future counts as the present.

**The cost.** Up to five bytes in each page and each saved frame. An agent that opens a file of 0.2.0 withdraws the holdings from before its start. If a holder's disk was lost in the last six rounds, that loses its use, as 0.2.0 does.

**Test.** `limit.TestAHoldingFromBeforeARollbackCountsOnce`.
