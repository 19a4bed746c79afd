# A healthy fleet refused every write after a deploy

**Found by** an independent test of [the fix for a start inside a cut](stops-that-hide-a-restart-in-a-cut.md), which had caused it. No release had it.

| What showed | Cause | Now |
| --- | --- | --- |
| Five nodes with `--expect 6` were restarted in turn, and none confirmed a write again. With `--expect 5`, a `forget` did not end the refusal. | A node rejoined once 90% of the stated size were present, which never happened. | It goes by the nodes that the fleet knows. |
| In a rolling change of `--epoch`, changed nodes refused writes until the last had changed. | They waited to hear the fleet that they had left. | The saved presence holds only for its epoch length. |

The tests are `faults.TestAFleetUnderItsStatedSizeTakesWritesThroughADeploy`, `TestAForgetLetsAFleetWithAStatedSizeTakeWrites` and `TestNodesWithANewEpochLengthTakeWrites`.

The same test found two more faults of that fix.

- A process that stopped before its first counted epoch was told by no peer that it stays, so its successor confirmed writes inside a cut. Final minutes lacked 40%. Such a stop now signs off too: `TestASiteWhoseLastProcessesWereNeverCountedTakesNoWriteInACut`.
- A node that refused writes also refused its own scrapes, so a minute had 1,800 of 3,000. A scrape cannot come again, so such a node now takes it, and it shares StatsD's known issue: `TestAScrapeIsTakenAtASiteThatRefusesWrites`.

That mend at first treated scrapes just like StatsD, which settles even if its process is not counted. An independent test of the operator's tools then ran a second agent of one name. Both scraped one page, and a final minute had 12,000 for 6,000.
A scrape now settles only from the process that is counted, as in e10c37fd: `TestAScrapeOfTwoProcessesOfANameCountsOnce`.
