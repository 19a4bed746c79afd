# A region that was down passed for empty

**Found by** testers, on ten real agents.

| How it showed | The cause |
| --- | --- |
| A region that was down for a whole minute was "0 of 0" once it was back. A safe read of it and another gave 6,000 of 12,000, at a coverage of 1. | Its expected count came from its own rows, and those that say a node sat out have none. |
| After a cut had healed, a region that had crashed was not listed at all. Nor was it in a window of over an hour ago. | Regions were taken only from live answers that counted as many nodes as the window. |
| PromQL gave a region 1,500 for 6,000 with no warning. | It judged regions only on the safe routes. |

**The fix.** A window by region lists every region that an answer expected, that owes rows, or that sat out (`past/breakdown.go`). [The one judgement](../one-judgement-of-whole-figures.md) counts expected nodes that are in no listed region against any pattern, and refuses a region that is named and absent.

**Tests.** `past.TestARegionThatWasDownThroughoutAWindowIsMissingFromIt`, `render.TestRegionsAreJudgedByWhatWasAskedForAndExpected` and `promquery.TestARegionThatIsPartialOrUnknownHasAWarning`.

**Cost.** `safe=true&by=region` is refused if any one region is short, as PromQL's safe routes already were. While `--expect` is above the nodes that the fleet knows, so is any safe read by region.
