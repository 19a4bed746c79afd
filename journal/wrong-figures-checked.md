# Do the tests of wrong figures fail on the release?

The release c5aead8 lost confirmed readings, passed short answers for whole, gave wrong figures at full coverage, and refused ordinary input. Each fault got a fix and a test,
but several tests had only ever run on the fixed code. Such a test may not reach its fault at all. So every one was run again on both sides.

Tests in `internal/cli/endtoend` ran against the release's program, with `-program`. The others were copied into a checkout of the release. Where they did not compile there, the checkout
got the missing fields, always empty, or the test got the release's calls. A failure counted only if its message showed the fault itself. Every test below passes now.

## Confirmed readings were lost

| Case | Test | At c5aead8 |
| --- | --- | --- |
| 297 of 300 nodes stop | `faults.TestThreeNodesTakeTheReadingsOfAllTheOthers` | 215 of 300 in six regions, and 152 in one |
| A node is cut off, healed and stopped | `faults.TestAMinoritysTotalIsNoProofThatANodeIsCounted` | 39 of 40 nodes on 3 seeds of 40 |
| Every agent restarts before the close | `faults.TestSeriesWaitOnDiskWhileEveryNodeRestarts` | The labelled metrics are not available. |
| One write of 100,000 series | `peerstat.TestALargeWriteIsTakenBesideTheNode` | A small write waits 5.6 s, and 18 earlier ones miss their epoch. |
| OTLP in the epoch of a start | `otlp.TestARequestThatWouldNotCountIsToBeSentAgain` | 200 with no point rejected, and nothing recorded |
| A rolling restart under OTLP, with the real SDK | `endtoend.TestARollingRestartUnderOTLPTrafficLosesNothing` | 1,148 of 1,379 |
| The same under a followed log | `endtoend.TestARollingRestartLosesNoLineOfALog` | 1,164 of 1,986 |
| A clock steps before any majority has counted the node | `faults.TestAClockThatStepsBeforeAnyMajorityHasCountedItTakesNoReadings` | It confirms writes, for all six steps. |
| A lone node gets an unreachable seed | `faults.TestAFinalAnswerOutlastsANewSeed` | A final turns from `converged` to `partial`. |

## A short answer passed for whole

| Case | Test | At c5aead8 |
| --- | --- | --- |
| Four of ten agents die just after the close | `endtoend.TestAShortLabelledTotalNeverPassesForWhole` | 6 of 10 errors, `converged`, exit 0, and a running coverage that lacks nothing |
| A gauge's target is down | `endtoend.TestAGaugeIsFlaggedWhileOneOfItsTargetsIsDown` | A maximum of 5 for 9,000, at coverage 1 |
| A gauge's OTLP point is late | `otlp.TestSeriesInEveryEncoding`, "a gauge's series that is late" | 5 for 9,005, unflagged |
| A gauge's write is refused | `peerstat.TestARefusedWriteFlagsItsMetrics` | Unflagged, for three kinds of refusal |
| Six of nine agents never come back | `peerstat.TestAFailedRolloutIsNoticed` | `converged` 3 of 3, and no node listed |
| The alerts then, with promtool | `alerts_test.yml`, "a failed rollout fires…" | No `PeerstatFleetShrank`. The p99 alert fires in 8 evaluations of 128. |
| A region is paused for 150 s | `faults.TestARegionThatWasPausedIsFlaggedAndRefilled` | No `incomplete`, and its windows lack 13 or 14 epochs of 20. |
| A slow upgrade without `--expect`, and its rollback | `peerstat.TestAFleetIsUpgradedFromFormat2AndRolledBack` and `TestAnUpgradeFromFormat2IsRolledBackPartWay`, with 49d829f as the earlier release | The newer agents say `converged` for 1 to 6 nodes of 8. |
| Nodes whose saved contacts do not answer | `faults.TestSavedContactsThatDoNotAnswerMakeASidePartial` | `converged` 2 of 2, in a fleet of 12 |
| Disks from before the fleet grew | `faults.TestDisksFromBeforeTheFleetGrewWaitForItsNewSeeds` | `converged` 3 of 3, in a fleet of 12 |
| A seed without `--join` | `peerstat.TestASeedWithoutJoinThatIsCalledIsNoFleetOfOne` | `converged` 1 of 1 |
| A misspelt label in `--match` | `endtoend.TestTheSlowestGroupsAndAMisspeltLabel` | 0 observations at 100%, and no word of the label |
| An objective whose metric or label never existed, with promtool and Prometheus | `slo_test.yml`; `prom.TestAnObjectiveThatCannotBeJudgedFires` | No `PeerstatSLONoData` |
| A limit inside a default bucket, with promtool and Prometheus | The same two | A burn rate of 0, and no alert |
| The same with client_golang | `endtoend.TestClientGolangsDefaultBucketsSayWhatTheyCannotDecide` (new) | 0 of 105,600 requests above the limit, for half, and no bounds named |

## Inputs gave wrong figures

A name in quotes is a case of `otlp.TestSeriesInEveryEncoding`, unless another test is named.

| Case | Test | At c5aead8 |
| --- | --- | --- |
| The real node_exporter starts after the agent, and restarts | `endtoend.TestNodeExporterGivesOnlyItsGrowth` | 694 million context switches for 1.3 million |
| An exporter's backend comes up late | `scrape.TestCounters`, "a backend that comes up late" | 9,000,000,000 |
| A new process observes a total of 5e9, with the real SDK | `endtoend.TestTheSDKsDefaultIntervalGivesRightRatesGaugesAndWindows` | 5,000,009,000 |
| A series that began 30 days ago; a start time that shifts; an attribute that changes | `otlp.TestAnOldTotalDoesNotCountHoweverLongItsSenderIsKnown` | The whole value in each: 700, 900 and 900 |
| A total that starts at each last point | "a total that starts at each last point" | 10, 20, 30 |
| One delta in two batches | "one delta in two batches" | 20 for 10 |
| Two reports are lost | "two lost reports" | 30 for 50, unflagged |
| One of two senders pauses | `otlp.TestASenderThatPausesIsMissedAndInflatesNoEpoch` | Half, unflagged; then 36,998 for 10,000 |
| One vanishes | `otlp.TestASenderThatVanishesIsMissedUntilItIsGivenUpOrReplaced` | Half, unflagged |
| One sends `NoRecordedValue` | "no recorded value from one of two" | Unflagged |
| Up-down counters of two programs | "up-down counters of two programs with one resource" | 28 or 100 for 128, unflagged |
| One StatsD gauge from two containers | `endtoend.TestStatsDThatCannotBeKeptApartIsFlagged` | 28, at coverage 1 |
| One histogram in two units | "two units"; `endtoend.TestUnitsThatDifferBetweenNodesAreFlagged` | Merged, at coverage 1 |
| The real SDK's default interval | `endtoend.TestTheSDKsDefaultIntervalGivesRightRatesGaugesAndWindows` | 9,000 or nothing for 3,000; a gauge of 150 reads 70, 80 or nothing; a window at coverage 0 |
| A page that is listed twice | `scrape.TestAPageThatIsListedTwiceCountsOnce` | 20 for 10, and no problem |
| Two values for one StatsD tag | `endtoend.TestStatsDThatCannotBeKeptApartIsFlagged` | Taken, at coverage 1 |
| `--label` meets a gauge's own label | `peerstat.TestTheAgentsLabelKeepsAGaugesSeriesApart` | One series of three is left. |
| `_count` outruns the buckets | `scrape.TestACountThatOutrunsItsBucketsIsFlagged` | 50 for 60, unflagged |
| A native schema gets finer | `scrape.TestASchemaThatGetsFinerIsFlagged` | 14 for 20, unflagged |

## Ordinary input was refused, and limits

| Case | Test | At c5aead8 |
| --- | --- | --- |
| The real `node_cpu_seconds_total` | `endtoend.TestNodeExportersCPUSecondsNeedNoScale` (new) | 1 second for 192, at coverage 0 |
| The real Collector's default batch | `endtoend.TestTheCollectorsDefaultBatchIsCounted` (new) | 0 of 8,192: the Collector drops the batch. |
| The same size of exponential histograms | `peerstat.TestBatchesOfExponentialHistogramsExhaustNothing` (new) | 413 |
| A path with `[old]` in it | `scrape.TestABadFileOfTargetsCostsOnlyItself` | Nothing is scraped, and there is no problem. |
| A malformed file of targets | The same, with plain paths | The scraper does not start. |
| Windows over new series | `peerstat.TestWindowsOverNewSeriesExhaustNothing` (made heavier) | 182 MB |
| Sixteen refused bodies | `peerstat.TestSixteenRefusedBodiesAtOnceExhaustNothing` | Just over 128 MB, where it is 69 now |
| A small breakdown beside a slow one | `render.TestASmallBreakdownIsServedWhileASlowOneHoldsTheMemory` | It is refused as busy. |
| The DaemonSet on tainted nodes | `kubernetes.TestTheLifeOfADaemonSet`, whose four checks were run apart | 4 pods for 6 nodes |
| Its priority | The same | None |
| A changed `PEERSTAT_EPOCH` | The same | After three minutes, 1 pod of 6 is updated. |
| Tokens across nodes | The same | No Service offers TLS. |

## What the check found

- **One test passed on the release.** Windows over short labels for 20 s took 122 MB there. It now has long labels, and runs for 30 s.
- **One test no longer reached its fault.** A few labelled series now travel with the headline, so all ten errors were counted and the branch for `partial` never ran. It has a second case with 600 series, which gives 6 of 10.
- **Three cases had no test with the real program**: fractions from node_exporter, the Collector's batch, and client_golang's buckets.
- **One test failed on the release for the wrong reason.** `prom.TestAFailedRolloutFiresAndHoldsALivePage` waits for a recording rule that the release lacks. The promtool case above shows the fault itself.
- **One test hid a case behind another.** With `[old]` in the path the release never reached the malformed file.
- **Faults in the fixed code**, found by demanding that no epoch be above the truth, flagged or not. [Pacing OTLP](pacing-otlp.md#growth-that-comes-late) has them.
