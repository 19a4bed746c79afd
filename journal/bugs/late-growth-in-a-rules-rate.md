# Late growth raised a rule's rate

**Found by** a review of the manual's limits.

Live answers have [late growth](../late-growth.md) in the epoch in which it came. After a gap of three minutes, a rule's `rate` over one minute was too high for that minute, and could page.

To leave it out would hide a burst of errors that came late. To date it would take a change to summaries, or five more minutes of epochs for every rule.
So a range takes all of it if an epoch that lacked fewer nodes than the gap comes before it in the range, since the whole gap is then inside. Otherwise it takes the share that an even spread over five minutes would give. That is a lower bound if the growth was even.

The first fix asked for an epoch that lacked nothing. A tester showed that one dead node then cut 1,000 late errors to 448, and lost a page. A sender whose own node is flagged throughout the range still has its late growth cut.

A total that is read bare, or through a recorded series, still jumps when the growth comes.

The tests are `alert.TestLateGrowthRaisesNoRateAboveTheTruth` and `TestANodeThatIsShortAllAlongTakesNothingFromLateGrowth`.

**That was not enough.** A tester of the last mend saw a rule take 29 a second for a true 20, when a second sender on another node missed the last 10 s too. The guard compares how many nodes are flagged, and not which.
After a gap of 100 s at epochs of 2 s it took 46 to 53, since the flag had lapsed. be0be60f, which has no guard, does both too.

No rule over undated live answers can mend both. An unflagged range that ends with late growth is the same for a long gap and for a burst that a stop or a stall delayed. A node that is flagged all along and one that is flagged at the end are the same counts, whichever of them returns. To cut the growth there would lose the page for the burst.
On three real agents at default epochs, a gap of seven minutes paged with 70 a second for a true 10.

| Option | Verdict |
| --- | --- |
| Each answer says how old its oldest late growth is. | In a large fleet some sender is always back from a long gap, so every late burst would be cut. |
| Leave all of a long gap's growth out of live answers. | Prometheus's totals would lose five more minutes, and rules a burst in them. |
| Give each metric's late growth one span. | The same flaw: one sender's long gap would spread another's burst over five minutes. |
| A reserved label with the age | It dates each series, but multiplies the series, moves a plain counter into a stripe, and can be folded away. |
| **A histogram of each late metric's amount by age** | Built, in `summary/ages.go`. It adds exactly, and five minutes take 16 numbers. |

A range now takes the share that is no older than itself, and the guard that compared counts of flagged nodes is gone.
The histogram is the metric's, so series whose late growth comes in one epoch share it. Their sum is right.
`alert.TestLateGrowthRaisesNoRateWhoeverElseIsFlagged` has both cases, and `TestALongGapTakesNothingFromALateBurst` the flaw of one span.
