# Measuring release 0.2.0

**The problem.** The performance page mixed figures of three releases, many of commits that are no longer in the history. It was rewritten from this release's runs alone.
Rows that only an earlier release had were dropped: aimed faults, long PromQL reads, the Go client, and the fleet's page.

All runs here had 32 virtual EPYC cores and 128 GB to themselves. *Held up* is the time that those cores waited for the hypervisor. No seed was run before, and no run was thrown away.

## 1,000 real agents on the bad day

In the order in which they ran, with four epochs each. All were whole, with no violation.

| Commit | Seed | First, s | Wait, s | Cut-off side, s | Mean, KB | Busiest, KB | Relay late at p99, ms | Held up, s |
| --- | --- | --: | --: | --: | --: | --: | --: | --: |
| `ac96335f` | 71001 | 0.766 | 0.774 | 1.68 | 10.06 | 114 | 5 | 6 |
| `cfe7f87e` | 71001 | 0.897 | 0.901 | 1.72 | 9.21 | 90 | 8 | 2 |
| `ac96335f` | 71002 | 0.954 | 0.954 | 1.97 | 9.23 | 188 | 5 | 10 |
| `cfe7f87e` | 71002 | 0.818 | 0.818 | 1.77 | 8.79 | 114 | 11 | 2 |
| `ac96335f` | 71003 | 0.580 | 0.580 | 1.82 | 8.34 | 88 | 9 | 12 |
| `cfe7f87e` | 71003 | 0.746 | 0.746 | 1.72 | 8.60 | 80 | 5 | 36 |
| `49d829f` | 71011 | | 0.995 | | 8.58 | 89 | 133 | 387 |
| `6e024585` | 71011 | 1.289 | 10.924 | 1.95 | 9.30 | 86 | 38 | 310 |
| `49d829f` | 71012 | | 0.821 | | 9.10 | 105 | 115 | 150 |
| `6e024585` | 71012 | 0.648 | 0.648 | 2.18 | 8.70 | 80 | 13 | 110 |
| `49d829f` | 71013 | | 0.741 | | 7.99 | 135 | 54 | 43 |
| `6e024585` | 71013 | 0.564 | 0.566 | 1.60 | 7.76 | 85 | 11 | 4 |

This release is no faster than `ac96335f` here: it lost two pairs of three. It takes a fifth less CPU over a whole run, start included, but the agents' CPU in the measured epochs was the same in the one pair that recorded it (0.273 and 0.277% of a core).
The comparison with `49d829f` is weak. The host grew quieter from run to run, which favours whichever ran second, and the first release's relay was far too late to trust.

In 400 sites (`6e024585`, real day, seed 71021), first was 0.83 s, the wait 6.2 s, and one epoch's lag 5.4 s.

## The CDN's failed read

A run at `bf50cd41` ended with "1 reads failed", and its line was lost. At `f764445b` one failed again: `metric=latency_ms&window=10m&by=region` had 21,240,000 of 21,600,000 requests, was `partial`, and had one epoch missing.
The read began 2 s after a close, so I guessed that the newest epoch was not there yet. That was wrong: an old breakdown had been evicted, at the bound of 3 MB. It is now a known issue.

## Simulated fleets

These are of `955c488e`. The page has their commands, first and bytes.

| Run | Lag, s | Wait, s | Settlement, mean KB |
| --- | --: | --: | --: |
| Ordinary, 1,000 | 0 | 0.36 | 0.77 |
| Bad, 1,000 | 0 | 1.00 | 1.22 |
| Deploy, 1,000 | 0 | 0.81 | 2.21 |
| Stall, 1,000 | 1.24 | 4.45 | 1.05 |
| Real, 1,000 | 0.49 | 3.25 | 1.29 |
| Real, 10,000 | 6.15 | 8.82 | 0.97 |
| Real, 50,000 | 1.87 | Not kept | 0.75 |
| Real, 200,000 | 0.82 | 3.73 | 0.81 |
| 50,000 in 4,000 sites, named | 2.62 | Not kept | 1.37 |
| The same, unnamed | 5.58 | Not kept | 1.33 |
| 30,000 in 10,000 sites | Never | Never | 1.12 |
| Labelled, 10,000 | 2.91 | Not kept | 61 |
| 250,000 series, 300 | 1.18 | 3.56 | 148 |

At 200,000, first was 1.01, 1.02 and 1.04 s by epoch, the mean 11.1, 11.0 and 16.2 KB, and the busiest 907, 523 and 469 KB. In the three unmeasured epochs of the start, the busiest node sent 5.6, 2.9 and 2.8 MB, and the mean node 47, 71 and 201 datagrams.
The lag at 10,000 was not traced. On the starved day first was 12 s, and on the cold day 3.5, 5.3 and 4.2 s.

The checker failed four of these runs. None of the causes was traced.

- **4,000 sites, named and unnamed.** In epoch 4 a cut-off side of about 2,000 expected 50,004 and 50,002 nodes, of 50,000 that ever started. The connected side was whole.
- **10,000 sites.** Epoch 3 counted 29,239 and left out a connected node. Epoch 4 counted 28,446, and three nodes ended on other answers. A node sent 358 datagrams in it.
- **The labelled day.** The headline counted every connected node, after 4.5 and 5.4 s, but none of 79 readers' epochs ended with every series whole.

The earlier runs in 4,000 sites, in [zones](zones.md#the-targets), had no cut, and were far better. So the cut is the first suspect.

## Random faults

I planned 7,500 schedules, on seeds 7100000 to 7107499, in blocks of 50 with one core each. `ac96335f` finished all blocks but one. `955c488e` shared its first run with large simulations, and had finished 90 blocks when its time ran out.
Only those 90 are compared. Some of the others were cut off for being slow, so the sample leans to quick schedules.

| Mode | First seed | Compared | Promise 3 broken at `955c488e` | At `ac96335f` |
| --- | --- | --: | --- | --- |
| `mixed` | 7100000 | 900 of 1,800 | | |
| `mixed --series 200` | 7101800 | 700 of 900 | 7101831 | |
| `shapes` | 7102700 | 0 of 1,800 | Not run | None in all 1,800 |
| `shapes --series 200` | 7104500 | 750 | 7104771, 7105020 | 7105110 |
| `restarts` | 7105250 | 150 | | |
| `slow` | 7105400 | 300 | 7105468 | |
| `slow --series 200` | 7105700 | 50 of 150 | | |
| `stops`; with series | 7105850; 7106050 | 200; 100 | | |
| `plain`; with series | 7106150; 7106450 | 300; 150 | | |
| `broken-links`; with series | 7106600; 7106900 | 300; 150 | | |
| `short` | 7107050 | 300 | 7107129, 7107221 | Ten |
| `short --series 200` | 7107350 | 150 | 7107352, 7107357, 7107368, 7107375, 7107387, 7107405, 7107489, 7107495 | Ten |

The whole gain is in the mode `short`. In the others, four against one is too few to tell a regression from chance.

**A new failure.** On seeds 7106215, 7106904, 7102114, 7102376 and 7102591, one node called a live answer final 14 s before its deadline. `ac96335f` passes all five.
I replayed the first two. That node's clock steps back by 13 s just after a close, and forward again 8 or 9 s later. The answer did not change afterwards, but a revision could have come. The cause is `a0a5b2ee`: two of the seeds pass with it reverted. It stays, since it keeps confirmed writes in the answer when all clocks step back.

On seed 7104834 both releases expect one node too many. `ac96335f` also fails that rule on 7102887, which the other did not reach.

## The crowded day

Three runs of `fa3e640c`, one after another, with 3,360 agents on eight cores.

| Run | Epochs that held | Cores busy in epochs 0 to 3 | Failed writes | Held up, s |
| --- | --- | --- | --: | --: |
| 1 | 12 of 16 | 100, 100, 88, 70% | 31 | 71 |
| 2 | 16 | 40, 57, 59, 46% | 0 | 39 |
| 3 | 16 | 22, 25, 37, 37% | 0 | 2 |

The first run's first four epochs lacked 2,950, 1,143, 37 and 1 agents. It then recovered by itself, and held through the crashes. So the target of three runs in three is missed.
`ac96335f` was not run on these cores, and they may be quick enough for it to hold too.
