# A target's uneven replies moved growth between epochs

**Found by** a tester, on a real agent. A counter grew by 1,000 an epoch, and its exporter got to every third request 1.3 s late. The epochs read 1,000, 1,130 and 870, with no flag.

A page was dated by when its scrape began, and only those times had to be an epoch apart. Its values are read at any time until the reply ends.

Now the replies must be an epoch apart too, within the same 5% or 0.5 s. The rule also covers the first value of a series that has appeared since the last page.
Flagging every slow reply was rejected, since a steadily slow target would then be flagged for good.

**Test.** `TestGrowthBetweenRepliesThatAreNotAnEpochApartIsFlagged`.

**Cost.** A reply that is unusually slow flags two epochs, even if the target read its values at once.
