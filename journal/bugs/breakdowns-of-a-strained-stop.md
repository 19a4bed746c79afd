# The breakdowns of a strained stop

**Found by** a tester, on real agents.

**How it showed.** Three of twelve nodes stalled five times for 0.4 s, and got SIGTERM a second after a close. In 5 of 24 epochs the labelled metrics' `by=region` then failed on every node, against none of 24 without stalls.

**The cause**, from reading: a strained node hands over no stripe's regions, however small they are.

**It was mended later.** [Records lost to clean exits](records-lost-to-clean-exits.md) has the other causes, the fix and its cost. The test is `TestABreakdownOutlivesStopsJustAfterItsClose`.
