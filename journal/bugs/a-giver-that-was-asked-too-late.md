# Past series were out of reach along a slow chain

**Found by** random schedules, and listed as a known issue. `TestSeriesCrossASlowChainOfNodes` then drew it too, after a change to settlement.

**The cause.** An ask goes through one relay at most. To reach further, a node has the peer that gave it its total fetch the record. It did so only once most of a search had failed, which over slow links took 3 to 6 s at each hop. A read has 12 s.

**The fix.** If the link to that peer is slow, and neither narrow nor behind a queue, it is asked with the first search, or after 3 s. Each row is 2,000 reads in 40 chains of seven.

| Rule | Failed reads |
| --- | --: |
| Ask after three failures, and two more for each reply | 19 |
| After three failures | 15 |
| With the first search | 0 |

The last still failed the test that had drawn it, whose first search began only after 6 s. Hence the 3 s.

The first version took busy hosts' round trips for slow links too. `TestWindowsOutliveADeployAndAScaleInOnBusyHosts` then had a read of 26 s that lacked an epoch, so the node's own timers must now be on time.
That test's slowest read takes 24.4 s of its 25 even without this rule.

**What it cost.** Behind slow links, a record that is not at its first holder is also looked for along the way to the root. We did not measure those bytes.

**Test.** `faults.TestEveryNodeOfASlowChainReadsPastSeries`.
