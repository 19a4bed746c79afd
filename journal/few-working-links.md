# Few working links

**Found by** the simulator's random schedules. None of these is fixed.

**`mixed` 9200773.** Two nodes hung on a line of links that were 600 ms slower. They found each other after 1.8 s, and the one link to the fleet only after 10.8 s, when they were too late.
A side that has a bridge searches at five links a second, and a lost probe waits for the next pass.

**`mixed` 9200897.** A slow node had been paused shortly before, and so was strained when a star formed. It kept to the tree until the last call, and had the fleet's total at 7.4 s.

**`mixed` 9520277 with series, and `shapes` 9510845 and 9510933** look alike, but we did not trace them to the end. The first is a slow line. The others are stars with quick links, in which one spoke was left out.

The cures are to search sooner or faster on a node that looks overloaded, which is what [the allowance](../docs/design.md#the-allowance) is there to prevent. We have not tried them.
`TestANodeWithFewSlowLinksFindsTheFleetInTime` is expected to fail.

**`shapes` 9230429, with series.** A node woke 9.6 s after the close. It kept its part out of the headline, but closed its stripes after their totals had come, and so offered them. Their roots revised at 11.4 s, and a reader two slow links away had the last layer at 15.6 s.

To keep those stripes back too looked plain. But a node that wakes so late often gets into the headline before it learns that it is late: in 3 of 8 fleets built so, the headline had it and some stripes did not.
The rule could leave out more confirmed writes, only so that readers agree, so we did not make it. `TestAVeryLateRevisionOfAStripeReachesEveryReader` is expected to fail.
