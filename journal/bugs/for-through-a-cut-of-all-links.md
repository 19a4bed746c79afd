# A cut of all links starts `for` over

**Found by** a search for the cause of a lead: repeated cuts of 5 s seemed to delay a page with `for: 40s` to 71 to 119 s.

That script's rule holds on every node. Run again, it paged after 43 s, and the page was repeated at each later cut, after 71, 95 and 119 s. So the lead was most likely those repeats.

But a rule whose cause is on one node does page late. Five real agents with epochs of 2 s lost all links for 5 s in every 15, and a rule over 4 s paged after 75 s. Rules that still held on each side paged after 45 s. With one node cut at a time, they paged within 49 s.

**Cause.** Each side evaluates for itself from its second answer on. Those without the cause drop the pending alert. After the heal only one side's note is shared, and a node that was cut off keeps no pending alert of its own.

**Still open.** A minority could keep a pending alert that the majority raised. But at the heal it cannot be told whether a majority has seen a break meanwhile, and [pending alerts that were handed back](a-senders-own-cut-that-paged.md) have raised false pages before.

One mend was built: at the heal a node kept a pending alert that the majority had raised, if it had held on its side to the end. Under repeated cuts of all links, 46 of 300 modelled fleets never paged before, and none after.
But real agents still lacked the page in one run of three, and a cause on the smaller side of a cut still never paged in 19 of 150 modelled fleets. It was taken out again.

**Test.** `alert.TestACutOfAllLinksDoesNotStartForOver` is expected to fail.
