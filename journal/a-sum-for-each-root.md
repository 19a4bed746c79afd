# A sum for each root

## The problem

An account has one booked sum, and copies are merged by the higher. So only a majority's root books, and a minority's root holds its side's use on one disk. With that disk the use was lost, if the key was also used on the other side: a quota of 5,000 admitted 7,111.

Any cure must work beside 0.2.0, whose nodes drop every field that they do not know, and must leave the total where a rollback finds it.

## The options

All but the last were rejected on paper.

| Option | Verdict |
| --- | --- |
| Each root books a sum of its own, and `booked` is their total. | An old root merges totals by the higher. So a cut in a mixed fleet would lose use that is kept today. |
| The same, with the sums outside `booked` | Exact in a mixed fleet. But after a rollback all use is only a lower bound, and new use counts for nothing until it passes that. |
| Only a minority has sums, and the majority's root takes them in. | The mark that a sum is taken in must travel with `booked`. An old node drops it, and the sum is taken in twice. |
| The side's next root takes the use over. | It cannot tell a lost disk from a root that has crossed to the other side and paid. |
| **The root holds the use as before, and publishes the amount.** | Chosen. Use still moves and is booked as it did, so dropping the new field loses only the protection. |

## Holdings

A holding is a ledger's name, a stamp and an amount. The name lasts as long as the disk. Every node counts the others' holdings on top of the booked sum. A holder withdraws its own in the report that passes the use on, and one whose holder is lost stays for the period.

- A node may hear that use is booked before it hears of the withdrawal. So holdings decide requests, but never feed a figure that only rises. The exception is a holding that a booking root has seen unchanged for six rounds. It goes into the lower bound, which 0.2.0 reads.
- An account has at most eight. Those that are forgotten go behind a horizon, up to which an unknown holding counts as withdrawn. Forgetting them at once would be smaller. But at a heal the majority's root often holds for a round itself, and its withdrawal would put the lost holding behind the horizon.
- An old node passes use on without the withdrawal. So a node that hears from one withdraws all holdings, and a mixed fleet has 0.2.0's fault.
- That missed a node that is away for the whole of a rollback. So a ledger also keeps [the last time at which 0.2.0 ran](bugs/a-holding-outlasted-a-rollback.md).

Two roots that are each a majority's still lose the lesser sum. Over slow links they are now [kept from deciding together](bugs/limits-behind-very-slow-links.md).

## A period's start

A subject names its period by its end alone, which an hour can share with its day. A new field would not do, since 0.2.0 refuses two rows that differ only in that. Moving every period's end by its unit would refill all quotas at the upgrade.

We built a third way, and [undid it](bugs/a-new-per-refilled-a-spent-quota.md). An ordinary account, which old nodes carry unread, had the length of the first period that was counted under each end. Only a period of another length moved its end. But two sides of a cut can each have a first, and 0.2.0 looks only under the true end.

So periods that end together still share their use. A cure can come once no supported release names a period by its end alone.
