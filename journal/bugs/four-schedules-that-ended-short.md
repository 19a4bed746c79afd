# Four schedules that ended short

**Found by** the simulator's random schedules, when [0.2.0 was measured](../measuring-0.2.0.md). Each broke promise 3, and none had been traced.

| Schedule | Cause | Fix | Test |
| --- | --- | --- | --- |
| `mixed` 7101831, with series | A spoke of a star borrows the bridge that it found in the epoch before, but borrowing did not renew it. So it searched in every other epoch, and once had too few datagrams left. | A bridge that brings a total is kept for the next epoch. | `TestTheSpokesOfAStarKeepTheLinkThatTheyHaveFound` |
| `shapes` 7105020, with series | A spoke spent its datagrams on retries to parents that were cut off. Its one try of the hub was lost, and its next came 11 s later. The hub tried one link a second. | A node that eight peers use as a bridge shows its total over all its other links, up to four times before the last call. | `TestAHubThatIsLateFindsEverySpokeThatItKnows` |
| `shapes` 7104771, with series | A node woke at 9.2 s and kept out of the headline, but closed its series shards after their totals had come. Their revisions at 11 s missed a far reader. | It keeps out of those too, unless its readings have already left for the headline. | `TestAVeryLateRevisionOfASeriesShardReachesEveryReader`, `rollcall.TestAVeryLateNodeRevisesAShardOnlyIfItsOwnReadingsLeftForTheHeadline` |
| `slow` 7105468 | Not traced: it passed already, after other changes had redrawn it. | | |

| Draws that fail | Before | After |
| --- | --: | --: |
| 7105020, with other losses | 23 of 24 | 0 of 24 |
| A star of 80 whose hub is a seed, and is back at 4.2 s | 27 of 40 | 0 of 40 |
| The same with a hub that is no seed | 14 of 56 | 14 of 56 |
| `shapes` 9230429, the first case of the very late node | 1 of the first 3 | 0 of 160 |

To keep a very late node out of the shards had been [rejected](few-working-links.md#not-fixed), since it may be in the headline. The condition answers that.
A first form asked only whether the node had offered anything. It failed in 1 of 128 draws, in which the node had passed on others' parts.

**Cost.** A hub sends up to four datagrams over each link that has not found it, in an epoch that is overdue.

**Not fixed.** A hub that is no seed does not know all who hold it in a young fleet, so `TestEverySpokeFindsAHubThatIsLate` is still expected to fail. A star whose hub is late and then slow still ends short in 22 of 32 draws: its spokes make rival totals faster than the links can carry them.
