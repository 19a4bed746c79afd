# Few working links

**Found by** the simulator's random schedules. A living node that reached the fleet by only a few links found them after the last call, and was left out. There were four causes that could be mended.

| Schedule | Cause | Fix | Test |
| --- | --- | --- | --- |
| `mixed` 9200773 | Two nodes on a slow line found each other. A side that has a bridge searched at five links a second, and one of them had 143. | A side of up to 24 nodes that is still stranded finishes its four quick passes. | `TestTwoNodesThatHaveFoundOnlyEachOtherGoOnSearching` |
| `mixed` 9200897 | A strained head held 25 nodes, too many to search, and made no total until the last call. It ignored peers that showed it the fleet's, since only a node with a total took a way out. | A stranded node takes one too. | `TestAStrandedNodeWithNoTotalTakesAWayOut` |
| `shapes` 9510845 and 9700150, `broken-links` 14575398 | Probes of silent candidates waited for the allowance, and took each datagram as it came. A search needed eight to be saved up, so it sent none for 3 s or more. | A search may take the next datagram if it has had none for 0.4 s. The sum is the same. | `TestProbesThatWaitLeaveASearchItsTurn` |
| Built to order | A node whose parents had not yet been found silent tried its seeds in no special order. | A stranded node tries them first. | `TestANodeThatTakesLostSlowLinksForAQueueIsCounted` |

The line failed in 2 of 8 draws of its losses before, and in none of 30 after. The slow links that are then cut went from 4 of 120 to 2, and 9510845 from 4 of 30 to 2. The last case went from 7 of 60 fleets to none of 120.

**Cost.** A small side that is cut off, and whose nodes have found each other, makes up to two more passes over its links. On the starved day 70 of 80 epochs were whole, as before.

**A doubt.** On real agents on a busy machine, sudden chains of seven slow regions ended short in 8 of 42 with these changes and [those to relays](relays-that-spread.md), and in 3 of 35 without. So few runs cannot tell that from chance.
Simulated chains that took as long ended short in 18 of 280 with them, and in 23 without, so we kept them. A labelled star and a labelled chain of real agents each passed their one run.

## Not fixed

**A link that begins to work late**, as in `shapes` 9510933, whose hub was paused until 4.2 s. The spokes have spent their allowance by then, and the hub's one pass over its links loses a tenth.
More passes need more allowance for a node that nobody acknowledges, which is also how overload looks. `TestEverySpokeFindsAHubThatIsLate` is expected to fail.

**One slow link, after replies that looked like a queue.** The node may send 2.5 searches a second, for the same reason. `TestANodeThatTakesLostSlowLinksForAQueueFindsItsOneContact` is expected to fail.

**`shapes` 9230429, with series.** A node woke 9.6 s after the close. It kept its part out of the headline, but closed its stripes after their totals had come, and so offered them. Their roots revised at 11.4 s, and a reader two slow links away had the last layer at 15.6 s.

To keep those stripes back too looked plain. But a node that wakes so late often gets into the headline before it learns that it is late: in 3 of 8 fleets built so, the headline had it and some stripes did not.
The rule could leave out more confirmed writes, only so that readers agree, so we did not make it. `TestAVeryLateRevisionOfAStripeReachesEveryReader` is expected to fail.

**`mixed` 9930801, with series,** left out one spoke of a star of 242 that formed just after the close. We have not traced it. In `shapes` 9931496, with series, a spoke of such a star found the fleet at 6.1 s, after the last call.
