# After the first fixes of 0.2.0

This is the state at 35880b24, with what was measured there or just before.

## Checks

| Check | Result |
| --- | --- |
| `.ci/run` in a fresh clone, on 32 quiet cores | Passed in 966 s. `TestMemoryIsFlatUnderChurn` alone takes 930 s, and sets that time. |
| Testers' cases against 0.2.0, on real agents, at a3acbb8e | 72 of 76 hold. Two are known issues: a window that waits for a running node, and a new `per`. One follows the manual's old steps for a new `--epoch`, and one reads from 25870f5 itself. |
| Their cases of earlier fixes | 104 of 114 hold. One waits only 6 s for dated lines, fails on 0.2.0 too, and holds with 70 s. The rest were too slow for the time allowed, and have no verdict. |
| Random schedules judged by receipts, at 4ae370a6 | 1,100, with no false final. Four had a wait that never ended (30042, 30098, 30607 and 30638), and are not traced. |

The bad day on 1,000 real agents (`bench --on processes --day bad --nodes 1000 --seed 531870533`) ran in turn on 12 cores, beside other work. Every epoch was whole, and no answer was wrong.

| | First, p99 | Mean bytes | Busiest node |
| --- | --- | --- | --- |
| 0.2.0, two runs | 0.62 and 0.86 s | 8.9 and 9.2 KB | 92 and 104 KB |
| Now, two runs | 0.79 and 0.78 s | 9.1 and 9.3 KB | 114 and 96 KB |

In one earlier run of that seed, a node sent 522 KB of roster in one epoch. That did not repeat, nor show in the simulator, and is not traced.

## What the fixes taught

- **Every first fix had faults.** Testers of the fixes found regressions in the quorum, the log formats, the rate controller, safe reads by region and the hold of alerts. Most were mended again, and [one was undone](bugs/a-tail-that-waited-for-a-paused-agent.md). The second fixes of alerts and rate limits have had no tester.
- **The quorum is not yet one small rule.** Leases, trials and dormant votes were each added to win back availability that the first rule had cost, and [each has a hole](quorum.md). Three ordinary outages now [need an operator](bugs/quorums-lost-with-one-node.md) where 0.2.0 did not.
- **Tests that pass by luck show when losses are redrawn.** Two were faults of the product: [a probe](bugs/a-probe-after-the-goodbyes.md) and [a deputy](bugs/a-deputy-that-polled-twice.md). A known issue was missed in 150 draws and showed in the 162nd, so such searches now go on five times as long.
- **The audit needs its own cores.** Beside other work it failed twice, with datagrams held up by 0.8 to 2.6 s.

## Checkers that still excuse too much

- `hasLostHalf` in `lab/check/waits.go` counts a founder that restarted cleanly as lost.
- `checkExpecting` excuses a whole rule, and not only the symptom. A known bug's test that writes its own readings is checked only by its own code.
- The simulator's checker still spares clones, starved epochs and clocks over 125 ms off. No audit ages a node out.
- `body.TestARowThatDoesNotFitIsOwedAndSpoilsNoOther` demands the doubled debt of a known issue.
