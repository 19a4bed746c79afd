# Reads down a tail

**Found by** the simulator's random schedules: `shapes` 7700128 with series.

**How it showed.** Three nodes fell into a line 4.7 s after a close. The one at its far end had every answer, but its first read of a labelled metric timed out.
In fleets built so, at 10% loss, about three in four reads of an epoch from before the line failed: labelled metrics, breakdowns and windows alike.

**Cause.** A reader asks the root or the holders, directly or through one relay, or follows the path that the epoch's outline came down. Here that path had broken, and the others need more relays.
[Proxies](records-along-a-chain.md) did not help, since they are chosen by region and the line was inside one.

**Fix.** Each new total shows a way that works, so reads use it.

- A reader whose request for a layer is unanswered turns to the peer that brought the lane's newest outline.
- A search for a record that finds most nodes silent has the peer that brought the newest headline fetch it. That takes three silent nodes, and two more for each that has replied.

| Reads that failed, at the end of a line of | three | six |
| --- | --: | --: |
| Labelled metrics 6 and 12 s after the close, before | 27 of 40 | 33 of 40 |
| With the first rule | 1 of 40 | 5 of 40 |
| Breakdowns and windows, before | 63 of 80 | 67 of 80 |
| With the second rule | 0 of 80 | 4 of 80 |

**Still open.** A read that ends before the next total has crossed the new links has no way to follow. To search for one would have every reader in a cut try all its links.
The second rule made no difference along a chain of seven regions, where 19 of 3,328 reads by region failed, against 18. All succeeded at the second try.

**Tests.** `TestAFirstReadFollowsANewerOutlineDownATail` and `TestRecordsAreReadDownATail`. `TestAReadSucceedsJustAfterATailHasFormed` is expected to fail.

**Cost.** One more ask for a record whose holders' neighbours are mostly silent, and a search on each node towards the root that finds the same. A starved node neither asks nor serves. No format changes.
