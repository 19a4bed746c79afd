# The checker: finding out whom an answer counts

## The problem

An answer is right or wrong only relative to the set of nodes that it counts, and
it does not list them. Comparing it with the truth for all nodes, within some
tolerance, would pass a node counted twice in place of another. What an answer
does carry is a count for each region, and a fingerprint: the sum of a 64-bit
hash of each counted process.

## Options

| way | cost | result |
| --- | --- | --- |
| Nodes report each merge's fingerprints; the checker unfolds the tree and verifies every sum | One map entry per merge | Any size. A false report cannot pass an answer, since the leaves must still add up. |
| Search for the absentees from outside | Up to 2^24 subset sums per answer | Finds five strangers among 1,000, or a run of 20 neighbours, on top of nodes known to have died. |
| Readings that encode who wrote them | Unrealistic values, and more bytes | Not built. It would change what is being measured. |

The search was meant to be the only way on real processes. To see whether it was
enough, I checked eight simulated bad days (1,000 nodes, 12 measured epochs each)
twice, with and without the merge reports. The verdicts agreed on 206 of 207
distinct answers. The other could not be attributed, which fails a run. At that
rate roughly one 20-epoch run in six would fail for no fault of the protocol. So
the lab's agents now append their merges to a file, and the search remains for
the shipped agent, in the demo and in tests. I did not find out which absentees defeated it.

## Who is owed an answer

Promise 3 starts at 95% connected. Taken literally, that excuses the bad day's
cuts, and any crash at all in a fleet under 20 nodes, which is about half of the
random schedules. So the checker demands full convergence down to 65% connected,
and reports failures below 95% under a rule of their own. Two of the three
failures in one batch of 1,000 schedules were of that kind, and in one of them the
connected nodes ended on a total that left out half of them.

"Connected" is computed from the schedule, not from what the nodes did: it is the
largest set of sound processes that all have a usable link to one of them. That
one definition covers clean cuts, one-way cuts, and pairs that only reach a third.

## A finding that looked like the checker's fault

Seven of the first 300 schedules failed because a node whose clock was ahead called
"not converged" final, had its clock set right, and then answered. Excusing that
would have taken one line. But a node that cannot vouch for its clock does not know
that a deadline has passed, so the rule stayed and the node was changed.

## How often fresh schedules broke promise 3

No run gave a wrong sum or quantile, but **promise 3 does not always hold**. The target is that it never breaks.
"Outside it" counts schedules that did not converge with under 95% connected or over 10% loss, where nothing is promised.

| `peerstat-lab fuzz` | First seed | Schedules | Promise 3 broken | Outside it | Seeds that break it |
| --- | --- | --: | --: | --: | --- |
| `--mode mixed` | 9981000 | 300 | 0 | 0 | |
| `--mode mixed --series 200` | 9982000 | 150 | 0 | 1 | |
| `--mode shapes` | 9983000 | 300 | 0 | 0 | |
| `--mode restarts` | 9984000 | 150 | 0 | 0 | |
| `--mode mixed` | 9910000 | 1,000 | 0 | 1 | |
| `--mode mixed --series 200` | 9910000 | 500 | 0 | 0 | |
| `--mode shapes` | 9910000 | 1,000 | 0 | 0 | |
| `--mode shapes --series 200` | 9910000 | 500 | **1** | 2 | 9912035 |
| `--mode slow --series 200` | 9920000 | 150 | **1** | 1 | 9920120 |
| `--mode stops` | 9900000 | 200 | 0 | 0 | |
| `--mode stops --series 200` | 9900000 | 100 | 0 | 0 | |
| `--mode mixed` | 9930000 | 500 | 0 | 0 | |
| `--mode mixed --series 200` | 9930000 | 250 | **1** | 2 | 9930801 |
| `--mode shapes` | 9930000 | 500 | 0 | 0 | |
| `--mode shapes --series 200` | 9930000 | 250 | **2** | 1 | 9931016, 9931496 |
| `--mode plain` | 9310000 | 300 | 0 | 0 | |
| `--mode plain --series 200` | 9315000 | 150 | 0 | 1 | |
| `--mode broken-links` | 9320000 | 300 | 0 | 0 | |
| `--mode broken-links --series 200` | 9325000 | 150 | 0 | 0 | |
| `--mode slow` | 9340000 | 300 | **1** | 1 | 9340273 |
| `--mode short` | 9350000 | 300 | **4** | 10 | |
| `--mode short --series 200` | 9355000 | 150 | **7** | 15 | |

The first four rows are at `b581aea`, the next five at `7f067c6`, the two of stops at `cb3a900`, the next four at `88ac2ed`, and the others at `0f57d0f`. Rows with one first seed take turns, in blocks of ten seeds.
Seed 9920013 ran out of time, and passed when it was given more cores.
On seeds 9981225, 9912593 and 9350079, `expected` stayed too high after nodes had left, and on 9981135 one node's was for an epoch. On 9340273 the nodes had one total, and differed by one in `expected`.

The aimed failures are from `grid --nodes 300 --at=-1s,0s,150ms,500ms,2s --seed 9720`, with 50 runs for each role. The one run that broke promise 3 had slow roots, and counted 299 of 300. The worst lags all come from slow nodes.

| Who fails | Promise 3 broken | First, worst run (target 2.5 s) | Lag, worst run (target 1 s) |
| --- | --: | --: | --: |
| `roots` | **1** | 1.1 s | **Never** |
| `gateways` | 0 | 1.6 s | **4.7 s** |
| `region` | 0 | 1.5 s | **8.6 s** |
| `cell` | 0 | 1.5 s | **4.6 s** |
| `best20` | 0 | **6.7 s** | **6.8 s** |
