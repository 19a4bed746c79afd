# A StatsD gauge that ended on an older value

**Found by** a tester, on real agents.

A client that builds its tags from a map set a gauge to 5, 900 and 0 within 10 ms, and the answer was 900.
Lines were gathered by their spelling, and written in the order in which the spellings first came. So the second spelling's older value was written last.

All the spellings of a gauge now share one sum. A case of `TestLines` shows it. It costs eight bytes a gauge.
