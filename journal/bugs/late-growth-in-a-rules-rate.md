# Late growth raised a rule's rate

**Found by** a review of the manual's limits.

Live answers have [late growth](../late-growth.md) in the epoch in which it came. After a gap of three minutes, a rule's `rate` over one minute was too high for that minute, and could page.

To leave it out would hide a burst of errors that came late. To date it would take a change to summaries, or five more minutes of epochs for every rule.
So a range takes all of it if an epoch that lacked nothing comes before it in the range, since the whole gap is then inside. Otherwise it takes the share that an even spread over five minutes would give. That is a lower bound if the growth was even.

A total that is read bare, or through a recorded series, still jumps when the growth comes.

The test is `alert.TestLateGrowthRaisesNoRateAboveTheTruth`.
