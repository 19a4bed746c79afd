# Pages that ended too soon

**Found by** a tester, on real agents with a real Prometheus and the shipped rules.

| How it showed | The cause | The fix |
| --- | --- | --- |
| `PeerstatP99High` ended when the slow node came back, as slow as before, and was off for 135 to 225 s. | The hold ended on any answer that could be believed, and the five minutes' p99 still lacked that node. | It ends only if such an answer has a p99 that is low. |
| It ended when a histogram got so much worse that its p99 had only a bracket. | The same. | The same, with the top of the bracket. |
| It never fired for a probe that wrote every 30 s, and ended after two idle epochs. | The page took the metrics for `worst_p99` and `recent_p99` from the newest answer alone. | It also takes those of the last five minutes, which its totals have read anyway. |
| It ended when one of four feeders died in a fleet of ten, and `PeerstatFeedersSilent` was quiet. | A fall counted only from a coverage of over a half. | Any fall by a fifth holds the page. It also warns if the coverage had been steady. |
| `PeerstatSLOFastBurn` ended when the one failing node of twelve got SIGTERM. | Coverage is over the expected count, which had fallen too. | It holds while a hundredth of the nodes have departed. |

**What was dropped.** Holding while the minute's worst p99 is high would keep a page open on one blip a minute. Reading every metric for the last minute would fetch old stripes of counters at each scrape.

**What a second tester broke.** At first a page could end on the minute's worst p99 where that was lower than the newest bracket. It was then that of the epochs which lacked the slow node. And a metric that was fed only between scrapes was believed whatever its feeders did. The newest answer now decides if it has the metric, and the page has a minute's coverage to judge feeders by.
The new warning about few feeders also fired in a paced deploy, and the old one when other nodes joined, so it now allows for nodes that are away or new. Turning it off after any growth, as a first try did, hid real falls. `PeerstatSLOFastBurn` ended when its failing node came back, since the rates still lacked it. It now waits for five minutes' rate.

**Tests.** `TestAMetricThatTheNewestAnswerLacksKeepsItsP99s`, and the cases in `alerts_test.yml` and `slo_test.yml`.

**Cost.** A page may end up to a minute later. The limit of `PeerstatP99High` stands twice in its rule. A page for a metric with few and changing feeders may end later, by an hour at most.
