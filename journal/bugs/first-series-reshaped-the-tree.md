# The first series reshaped the tree

**Found by** the review of 78fb152.

**How it showed.** Under jitter, the headline was short or split in the first epoch with labelled series, in 27 fleets of 60.

**Cause.** Until the fleet has planned stripes, labelled metrics ride in the headline, and could fill 32 KB of it. A headline of over 16 KB makes the tree lean at once, so nodes changed their parents in the middle of the round.

**Fix.** A merge leaves labelled metrics to the stripes from 8 KB. A total and its revision keep the limit of 32 KB: every node adds those up for itself, and one of 78fb152 must get the same bytes.

**Rejected.** Leaving the limit, and not counting labelled metrics towards a large headline. Two parents for 30 KB under jitter failed in 29 fleets of 30. With the lower limit none of the 30 did.

**Cost.** Series that grow at once to between 8 and 32 KB come about a second later in that one epoch. Several revisions can still bring a total past 16 KB.

**Test.** `TestTheHeadlineIsWholeInTheFirstEpochWithSeriesOnSlowLinks` in `lab/faults`.
