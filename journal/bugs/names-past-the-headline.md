# The list of names lacked those that a headline had no room for

**Found by** a tester, on real agents. Forty gauges without labels were written for two epochs. Afterwards `/v1/names` listed 32, and `truncated` was false.

The hour's names come from its headlines, which hold 32 gauges. The rest travel in stripes, and only the newest epoch's are fetched.

A headline has the hashes of what it left out. Now the list is `truncated` if a crowded headline left out a name that the list lacks, or too many to tell. `window=1h` fetches them.
Always reading the hour was rejected, since it fetches every series of 360 epochs.

**Test.** `TestNamesSaysWhenEarlierHeadlinesHadNoRoomForSome`.

**Cost.** A fleet with over 128 names past a crowded headline always gets `truncated`, unless it gives a window that spans the history.
