# The engine in which totals could only be replaced

These are the figures of the engine of 49d829f, measured just before it was replaced. They come from
9f8465b, which has that engine and its datagram format, and the first lab that could show its faults.
All are simulated. Times are at the slowest 1% of (node, epoch) pairs, and bytes are per node and epoch.

## Days

| `peerstat-lab bench` | first | lag | wait | worst epoch's wait | mean | busiest |
| --- | --- | --- | --- | --- | --- | --- |
| `--day real --epochs 1000 --seed 6076178` | 1.03 s | 1.80 s | 6.45 s | 7.59 s | 13.2 KB | 586 KB |
| `--day real --nodes 10000 --epochs 24` | 1.72 s | 1.53 s | 4.42 s | 4.46 s | 25.1 KB | 513 KB |
| `--day stall --epochs 8` | 2.21 s | 1.16 s | 4.46 s | 4.48 s | 42.8 KB | 729 KB |
| `--day stall --nodes 10000 --epochs 2` | 1.47 s | 1.99 s | 5.26 s | 5.29 s | 47.0 KB | 1,107 KB |

None of these broke a rule. On the long real day the worst epoch's first was 2.29 s and its lag 3.57 s,
20 revisions were for nodes that came back after 6 s, and whole totals were 46% of all bytes and 88% of the
busiest node's. A cut-off node waited 1.9 s at the median for an answer that counted its side, and 236 of
9,185 never got one. At 10,000 nodes that was 5.2 s, and 473 of 1,301.

With 100 nodes, 16 gauges, 64 counters and 8 distributions (`--seed 1`), `--mbit 2` took the mean from 141 to
398 KB, and left 400 of 500 pairs without a whole answer. A node of that release refused 216 metrics.

## Aimed failures

`grid --at=-2s,-100ms,0s,100ms,200ms,500ms,1s,3s --seed 717010591`: 1,000 nodes, 10% loss, a third of the
grid's moments, one seed at each point. **36 of 320 runs broke a promise.** Each cell is 16 runs, and gives the
failed ones, the worst first and the worst lag, in seconds.

| role | dead | paused | deaf | mute | slow |
| --- | --- | --- | --- | --- | --- |
| roots | 3; 2.6; never | 1; 2.5; never | 6; 2.7; never | 3; 2.8; never | 0; 2.1; 4.2 |
| region | 2; 1.8; never | 0; 1.5; 7.0 | 2; 1.9; never | 0; 1.5; 11.8 | 0; 1.6; 5.6 |
| cell | 0; 2.1; 12.0 | 0; 2.2; 11.9 | 2; 2.1; never | 1; 2.2; never | 0; 1.4; 7.2 |
| best 20 | 3; 5.7; never | 2; 5.3; never | 7; never; never | 4; 6.8; never | 0; 4.4; 4.3 |

Mute roots made one node send 5.2 MB. A node's count fell about 40,000 times.

## Random schedules

| `peerstat-lab fuzz` | failed | falls in a node's count | revisions for nodes back too late |
| --- | --- | --- | --- |
| `--mode mixed`, 1,000 schedules | 38 | 2,372 | 18 |
| `--mode short`, 500 schedules | 88 | 12 | 39 |

## Scripts

All 14 tests in `aimed_test.go`, `chain_test.go` and `traffic_test.go` of `lab/faults` failed at 1bea141, one of them
only because its 216 metrics were refused. Deaf roots turned 1,000 into a final 965. Five regions in a chain
ended on 48 of 60, and a region behind a gateway on 100 of 130. Eight nodes sent 4.6 KB an epoch before a
minute of loss and 13.3 KB half a minute after it. In five epochs of a rolling deploy that
stopped 20 of 200 nodes in each, 87 processes lost counts that they had confirmed.

`git show 49d829f:docs/contributing/performance.md` has all its figures. These plots show its [wait](images/wait.png) and [bytes](images/bytes.png) beside the earlier engines'; their data and script are in `lab/plots` at c5aead8.
