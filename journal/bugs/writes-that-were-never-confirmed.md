# Two short totals that had lost nothing

## A graph of 56,670 for 56,910

**Found by** PromQL's test of a healed cut, once, on a machine whose disk stalled. One minute stayed 240 short, `incomplete`, with nothing owed.

The first guess was the stalled log. But six runs with a frozen file system, and with pauses of up to 8 s of some agents, all of them or their relay, were exact.
The figure itself gave the cause. Each write's size follows a cycle of 17, and no 30 writes in a row add up to 56,910, while the first 29 do. So it was the fleet's first minute.
A node that is slow to join refuses its first write, with status 200 and `counted: false`, and marks the epoch. The test booked every reply that was no error.

With two agents paused for 1 s as they started, a run had 56,830 of 56,910, the same two warnings, and one refused write of 80. With one node cut off for its first 4 s, the test failed by the 280 that were refused, and passes now.
It still books any refusal after a node's first counted write, so that fails it.

## OTLP's 98.9%

**Found by** a benchmark that added up live answers. It sends 10,000 running totals about 15 times a second, so the agent is often taking a report at a close. That report's growth is late: beside the next answer's figures, and in windows at its own time.

Six runs with pauses of 1 to 2.5 s had from 9 to 100% in their live answers. Each window was exact within 30 s of its minute's end, and not `final` before. The flags after the load are right, since a sender that falls silent is missed for five minutes.

The runs of deltas showed two faults:

| What | Cause | Fix |
| --- | --- | --- |
| Up to 98 points in a million were dropped as retries. | The load's two connections could date equal points of one series to the same nanosecond. Those are retries to any receiver. | Its dates are distinct, and nine runs of nine were exact. |
| Three of seven calm runs had a whole epoch flagged. | Any write that ended after a close flagged its metrics. But a delta with no start belongs to the epoch in which it is taken. | It is flagged only if it was held up for over an epoch and a quarter. `TestADeltaWithNoStartThatMeetsACloseCountsInTheNextEpochUnflagged` |
