# Which engine ships

The rule was: the fastest that keeps all five promises. All ran on the same simulated days, with
`peerstat-lab bench --engine E --day D --nodes 1000 --seed 1 --epochs 8`. Cells give the wait at p99 and the mean bytes per node and epoch. The
coalescence rows are from the commit at which the choice was made (508f6c5); docs/contributing/performance.md has the current ones.

| engine | ordinary | 10% loss | bad | promises |
| --- | --- | --- | --- | --- |
| push-sum that ships mass | 6.0 s, count 3.6% off; 174 KB | 7.0 s, 27% off; 192 KB | 8.0 s, 35% off; 216 KB | breaks 1 |
| flows (`baseline`) | 5.9 s, 171 KB | 7.1 s, 212 KB | 2 of 8 epochs answered; 501 KB | breaks 3 when nodes crash |
| coalescence, every node at every level | 0.28 s, 28 KB | 0.35 s, 34 KB | 1.20 s, 47 KB | broke 3 at 50,000 nodes |
| **coalescence, size-aware** | 0.27 s, 5.2 KB | 0.31 s, 6.4 KB | 0.45 s, 8.4 KB | all kept |

The starting estimate was that every node at every level would be twice as slow as the size-aware form on a good day. It is not: the two
are level, because the longest path across the world dominates both. The difference is bytes, and the bad day.

The every-level engine's omissions at 50,000 nodes were never explained. We later found that a resting contact swap offered only a peer's five nearest
neighbours, so gaps among the next eleven were never filled. That may be the cause; the run was not repeated. About one table in a hundred still lacks one of its
outer neighbours 30 s after a cold start. The shipped engine does not need them, since replies to an enlistment name better carriers.

Details: [baseline](baseline.md), [averaging-failures](averaging-failures.md), [every-level](every-level.md), [carriers](carriers.md).
