# A keeper with a full disk

**Found by** the check that opened this round, on real agents.

**How it showed.** One disk of five was full. Dated writes to the other four read 0 of 24,000 after 150 s.

**The cause.** That node acknowledged rows which its store dropped, and stayed a keeper. Sums that passed through it never came out.

**The fix.** Once 32 MiB wait, it declines every request and is no keeper, until a write succeeds. It drops the unsaved rows that a peer's disk has, so its own later writes still get out.

**Its cost.** Other nodes copy its share. While every node is that far behind, windows stay owed.

With the fix, four runs had every write after 74 to 117 s. One that shared its cores with other tests was still short at 150 s, and the cause of that is not known.

**Test.** `TestOneFullDiskHoldsUpNobodysWrites`.
