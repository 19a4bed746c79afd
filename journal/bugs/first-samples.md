# One rule for the first sample that Prometheus gets

**Found by** a reading of the code, after [the last fix](no-zero-after-a-value.md). Tests then showed each fault.

| Fault | Cause |
| --- | --- |
| A job whose URL was edited just after a start got 0 after 6, so `increase()` counted the total twice. | Each URL kept its own account of what it had shown. |
| After over an hour, an edit made a fetched metric's total fall to that of the last hour. | Each query adds up its own totals, and a new one reads back an hour. |
| A zero that was lost on its way was not sent again. | A page counted as received when it was written. |
| After a crash, the slower of two servers got no zero. | The new process knew only the one that had come. |
| With `top`, the burst that listed a group was missed. | The group came with its whole total. |

**The rule.** A series shows what it had before it came onto the page, until every server has received a page with it. For a new series that is 0.
A server has received a page when it asks again on the same connection, since Prometheus closes one on which a scrape failed. One mark, for all the fleet's pages, says how far all have got, and it never goes back.
A new connection stands in for a closed one of its host. A note on disk tells the process after a crash whom to wait for. A page that Prometheus begins to scrape takes over the totals that it shares with another of the same `by` and `match`.

A tester broke the first version with a job that was edited just after a clean restart: it got 0, and then the whole inherited total. Any page in a start's first two minutes was taken for one that the last process had served,
and that process's queries were not known until they were asked again. They are now saved (`TestAJobThatIsEditedOrAddedJustAfterARestartGetsNoOldTotalAsGrowth`).

That version also waited two minutes after any crash, for servers that might exist. A second crash in that time then lost all the totals since the first, so the note took its place.
And after a restart it showed every group on a page with `top`, if another job had them (`TestAPageWithoutTopListsNoGroupOnOneWithIt`).

A new page first kept its own epochs beside the totals that it took over, and so lost those that the old page had yet to fetch. It now takes the epochs with the totals (`TestAnEditedJobAddsTheEpochsThatItsOldPageLacks`).
That fix took from one page only, which let a job's totals fall when it gained another job's metrics. Now the other pages give their series too, and those of a page that lags start again from 0 (`TestAJobThatGainsAnotherJobsMetricsKeepsItsOwnTotals`).

**What no agent can mend.** Server A has had a series' value. A request now comes from another address, or from one that has been silent for long. In one history it is A, which has moved or sits behind a proxy,
and a 0 makes it count the total twice. In the other it is B, which last saw the page without the series, and the value makes it miss the burst. Prometheus sends no name, cookie or validator, so the bytes are the same.
The agent can only put off A's value until B has come, and B may never come. So any wait has a limit, and a server that stays away for longer misses the burst. `TestEveryPrometheusGetsAFirstZero` is expected to fail.

A 0 with a timestamp in the past would suit both histories. But a scraper that ignores timestamps would store it as the present, after the value, so it was not tried.

**The cost.** With several jobs or servers a new series stays 0 for up to two of the longest interval, and not one.
A page with `top` has more groups than that for about two scrapes.

**Tests.** `TestEachServerSeesEverySeriesRiseFromZeroToItsTotal` draws lost replies and restarts at random. The others are `TestAnEditOfAJobsParamsMakesNoTotalFall`,
`TestAZeroThatIsLostOnItsWayIsSentAgain`, `TestAfterACrashTheSlowerPrometheusGetsItsZeroToo` and `TestAGroupThatABurstListsStaysUntilItsGrowthIsSeen`.

**A limit that fell.** A reading of the code found that an edited job took each series whole from the page that was scraped last. If that was another job's with other `le`, the edited job's own limits
kept only their last hour, and `peerstat_observations_above_total` fell, which `increase()` counts as growth. Each limit is now taken from the latest page that has it (`TestAnEditedJobKeepsTheLimitsThatAnotherJobLacks`).
