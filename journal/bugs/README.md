# Bugs

Each entry says who found the bug, how it showed, its cause and its test. The [known issues](../../docs/known-issues.md) list those that are still open. [How often they showed](how-often-the-known-issues-showed.md) has their evidence.

## Open with no test

| File | How it shows |
| --- | --- |
| [stops-that-outlived-a-deploy](stops-that-outlived-a-deploy.md) | A minority whose disks took no save for over an epoch, and which then crashes, may pass for a quorum behind a cut. |
| [a-pair-that-ran-alone](a-pair-that-ran-alone.md) | If a small fleet outgrows 3, 7 or 15 nodes behind a cut, and every disk that knew of the newcomer is lost, those epochs stay owed for eight days. |
| [the-storm](../the-storm.md#200000-agents) | Among 200,000 agents, one collapsed host makes every epoch late, and up to 13 other nodes end on another answer. A root on a slow host once left a fifth of the fleet out. |
| [the-storm](../the-storm.md#old-and-new-on-the-same-machines) | Among 2,900 agents with crashes, a fifth of the epochs take over 1.6 s, and none of 49d829f's do. |
| [a-second-crash-ended-the-quorum](a-second-crash-ended-the-quorum.md) | Among three nodes, a death and a clean restart within about 30 s need `forget`. At be262857 they did not. |
| `TestAStopOnBusyHostsTakesAtMostTwiceAsLong` | It excuses the checker's finding that a node still ran after 3 s. That also covers another node's stop of 3 to 6 s, and the test fails without it. |
| [large-rows](../large-rows.md) | 250,000 new UUIDs a minute take about 1 GB of disk an hour. |
| [a-final-minute-ahead-of-its-rows](a-final-minute-ahead-of-its-rows.md) | If a returning node's rows take over 40 s to rise, its live answers add to a final minute with no sign. |
| [marks-of-dropped-rows](../marks-of-dropped-rows.md) | A dated sum that reaches a full node over two minutes late can be dropped with no sign, if another region dated as many writes to that hour. After an import that fills a fleet with an agent of be262857, hours that are whole can stay marked as dropped. |
| [a-vote-that-two-log-lines-won](a-vote-that-two-log-lines-won.md) | Numbered log fields are misread with no flag if most lines have an empty column, or every user's name has a blank. |
| [a-start-time-that-hid-a-scraped-gap](a-start-time-that-hid-a-scraped-gap.md) | A scraped gap is not flagged if its total is under about 10,000, and the exporter dates it as new. |
| [a-move-that-is-undone](a-move-that-is-undone.md) | Windows can wait for a running node that changed folders after crashes. |
| [measuring-0.2.0](../measuring-0.2.0.md#random-faults) | Among thousands of sites, a cut-off side can expect a few more nodes than exist. |
| [the-fleets-problems](../the-fleets-problems.md) | With about 900 crashed names, `members` can run out of time, and count half of the running nodes as unheard. |
| [sums-that-outlived-their-parts](sums-that-outlived-their-parts.md) | A day that e10c37fd had half evicted can lose late writes. |
| [costs-after-slow-replies-swung](costs-after-slow-replies-swung.md) | An Envoy route that asks with a cost of 1 and charges after the reply looks like two requests. |
| [retries-after-a-crash-on-a-full-disk](retries-after-a-crash-on-a-full-disk.md) | After a second restart, numbers below a lost write get 400 again. |
| [namesakes-whose-seats-were-lost](namesakes-whose-seats-were-lost.md) | After most disks are lost at once, later minutes stay owed until `forget`. Its test accepts that wait. |
| [wakes-at-heavy-loss](wakes-at-heavy-loss.md) | At 60% loss nodes take so much CPU that some schedules cannot be simulated in three minutes. |
| [untraced-under-overload](untraced-under-overload.md) | Some faults were seen under load, and not traced. |

## Mended since 0.2.0

An entry says so if part of its fault is left.

- [A backfill stood twelve times as high in the step in which the fleet began](a-backfill-in-the-fleets-first-step.md)
- [A backfill of many names](a-backfill-of-many-names.md)
- [A backfill that outran memory](a-backfill-that-outran-memory.md)
- [A follower threw away a backlog that its agent refused for now](a-backlog-that-an-older-agent-refused.md)
- [A binary position was confirmed and changed](a-binary-position-that-changed.md)
- [A child that had just left](a-child-that-had-just-left.md)
- [A client's text set a line's fields](a-clients-text-that-set-a-field.md)
- [A recorder's Close sent nothing at SIGTERM](a-close-whose-context-had-ended.md)
- [StatsD miscounted where a colon met tags in the name](a-colon-beside-tags-in-a-name.md)
- [A compressed log gave counts, and a scale was ignored](a-compressed-log-that-counted.md)
- [`forget --keep` gave up a node that was running](a-count-that-dropped-a-running-node.md)
- [Windows waited for a node that was running](a-datagram-of-the-second-stop.md)
- [A write dated at midnight was in the day before](a-date-in-the-day-before.md)
- [A deputy that polled twice](a-deputy-that-polled-twice.md)
- [A final minute grew before it said so](a-final-minute-ahead-of-its-rows.md)
- [Writes in a folder that was seen only briefly were not awaited](a-folder-that-was-seen-briefly.md)
- [Windows waited for a node of a region that had been forgotten](a-forgotten-region-that-was-still-awaited.md)
- [A former name that was forgotten too soon](a-former-name-that-was-forgotten.md)
- [A scraped gap went unflagged after one still scrape](a-gap-after-a-still-scrape.md)
- [An OTLP gauge that moved between series counted twice](a-gauge-that-moved-between-series.md)
- [A group's held alert ended when another node restarted](a-held-alert-ended-with-a-restart.md)
- [A held alert lapsed in Alertmanager](a-held-alert-lapsed-in-alertmanager.md)
- [A holding outlasted a rollback](a-holding-outlasted-a-rollback.md)
- [A key on the nodes that were late](a-key-on-the-nodes-that-were-late.md)
- [A stand-in passed for proof that no node had aged out](a-lapse-out-of-reach.md)
- [A leap year's last day hung a read](a-leap-years-last-day-hung-a-read.md)
- [A metric that first appeared in a recorder's backlog was not missed](a-metric-that-began-in-a-backlog.md)
- [A scraped metric's gap was flagged only at its ends](a-metric-that-left-a-scraped-page.md)
- [A new `per` kept the old use](a-new-per-kept-the-old-use.md)
- [A new `per` refilled a spent quota](a-new-per-refilled-a-spent-quota.md)
- [A new stream got an old epoch, and an old one lost a missed epoch](a-new-stream-got-an-old-epoch.md)
- [A node that had run alone paid every other node's debts](a-node-that-ran-alone.md)
- [A number that passed a full metric](a-number-that-passed-a-full-metric.md)
- [A pair that had run alone paid a fleet's debts](a-pair-that-ran-alone.md)
- [One gzipped reply stopped a plain log](a-plain-log-that-passed-for-compressed.md)
- [A fault that the audit planted was sometimes none](a-planted-fault-that-was-none.md)
- [A probe after the goodbyes](a-probe-after-the-goodbyes.md)
- [A quick job's total was left out](a-quick-jobs-total.md)
- [A region had no lowest epoch](a-region-had-no-lowest-epoch.md)
- [A region that shrank was refused](a-region-that-shrank-was-refused.md)
- [A region that was down passed for empty](a-region-that-was-down-passed-for-empty.md)
- [A rename to a retired name](a-rename-to-a-retired-name.md)
- [A minority expected 91 nodes of 90](a-restart-that-passed-for-a-newcomer-abroad.md)
- [A running node was called departed](a-restart-that-stopped-asking.md)
- [A restore that read a log again](a-restore-that-read-a-log-again.md)
- [A rollout went on past a batch that was cut off](a-rollout-past-a-batch-that-was-cut-off.md)
- [A service's clients could choose the route label](a-route-that-a-client-chose.md)
- [A row that was too large](a-row-that-was-too-large.md)
- [A safe pattern lost a metric](a-safe-pattern-lost-a-metric.md)
- [A safe rate needed the minutes before its range](a-safe-rate-needed-minutes-before-its-range.md)
- [A restart hid a scraped gap](a-scraped-gap-with-a-restart.md)
- [A death and then a crash left no quorum](a-second-crash-ended-the-quorum.md)
- [An epoch between a process's first two OTLP reports was short](a-short-epoch-between-first-reports.md)
- [A side of a cut made itself a quorum](a-side-that-made-itself-a-quorum.md)
- [A slow webhook's last word was out of date](a-slow-webhooks-last-word.md)
- [A start in a stop's last moment](a-start-in-a-stops-last-moment.md)
- [A start time hid a scraped gap, and a first use passed for one](a-start-time-that-hid-a-scraped-gap.md)
- [A large fleet's first fault set off a storm](a-storm-after-the-first-fault.md)
- [A stream exited with 0 after its new series were left out](a-stream-whose-new-series-were-left-out.md)
- [A tail blamed the wrong region](a-tail-blamed-the-wrong-region.md)
- [A recorder's tail went to the next minute after a pause](a-tail-that-waited-for-a-paused-agent.md)
- [A recorder's last set members reached no live answer](a-tails-sets-in-no-live-answer.md)
- [A view gave an old answer as converged after a pause](a-view-that-was-stale-after-a-pause.md)
- [Two odd lines won a log's vote, and healthy lines were refused](a-vote-that-two-log-lines-won.md)
- [StatsD mistook where a tag ended and an IPv6 member began](an-address-after-a-tag.md)
- [An alert ended when its writer hung](an-alert-ended-when-its-writer-hung.md)
- [An alert had the wrong writers](an-alert-had-the-wrong-writers.md)
- [A step back of the clock made an answer final early](an-answer-that-was-final-early.md)
- [One replica of an earlier release hid dropped time](an-old-replica-hid-dropped-time.md)
- [An unreadable row passed for an empty one](an-unreadable-row-passed-for-an-empty-one.md)
- [An unreadable row was owed twice](an-unreadable-row-was-owed-twice.md)
- [Blocked keys were not listed](blocked-keys-were-not-listed.md)
- [Busy quotas starved later keys](busy-quotas-starved-later-keys.md)
- [Series that kept changing exhausted memory](changing-series-and-memory.md)
- [Clients that wait lifted their rate](clients-that-wait-lifted-their-rate.md)
- [Reads of the past timed out on nodes that had exited](contacts-that-outlived-their-goodbyes.md)
- [Costs after slow replies swung](costs-after-slow-replies-swung.md)
- [The words of custom log formats moved](custom-formats-whose-words-moved.md)
- [A cut site denied a compliant key](cut-site-denied-a-compliant-key.md)
- [Distributions that folded under their ceiling](distributions-that-folded-under-their-ceiling.md)
- [Hours that were dropped for room turned final after a restart](dropped-hours-after-a-restart.md)
- [Time that was dropped for room passed for final](dropped-time-that-passed-for-final.md)
- [Entries that a start could not read](entries-that-a-start-could-not-read.md)
- [Envoy's failed calls passed](envoys-failed-calls-passed.md)
- [Faults beside the second fixes of evictions and inputs](faults-beside-the-second-fixes.md)
- [Flags that safe reads passed](flags-that-safe-reads-passed.md)
- [Four schedules that ended short](four-schedules-that-ended-short.md)
- [Minutes were owed by nobody](gaps-that-nobody-covered.md)
- [Two holes in the checker of windows](holes-in-the-checker-of-windows.md)
- [Large minutes filled the history in ten minutes](large-minutes-filled-the-history.md)
- [Large rows crawled on busy hosts](large-rows-crawled-on-busy-hosts.md)
- [Large rows settled no minute](large-rows-settled-no-minute.md)
- [Limits behind very slow links](limits-behind-very-slow-links.md)
- [A lost root, with use on both sides](lost-root-beside-use-on-both-sides.md)
- [A lost root refilled a quota](lost-root-refilled-a-quota.md)
- [Scraping within its ceilings took an agent to 1.3 GB](many-large-pages.md)
- [Minutes that were owed to nobody](minutes-owed-to-nobody.md)
- [Evicted minutes passed for whole, and whole ones for evicted](minutes-that-passed-for-whole.md)
- [A new agent gave up in the middle of a fetch](new-agent-gave-up-in-a-fetch.md)
- [New agents that asked only each other](new-agents-that-asked-only-each-other.md)
- [The long views listed outages twice, and from before the fleet began](outages-that-were-listed-twice.md)
- [Positions that did not fit a row](positions-that-did-not-fit-a-row.md)
- [PromQL differed from Prometheus](promql-differed-from-prometheus.md)
- [A quick rotation of keys reset quotas](quick-rotation-reset-quotas.md)
- [Four of five nodes had no quorum](quorums-lost-with-one-node.md)
- [A recorder moved an epoch's last readings into the next minute](readings-that-slipped-into-the-next-minute.md)
- [Recipes that passed without figures, or failed with them](recipes-that-passed-without-figures.md)
- [Replies that a stop waited for](replies-that-a-stop-waited-for.md)
- [Requests got round the proxies](requests-got-round-the-proxies.md)
- [Requests' lines were passed over in silence](requests-that-a-log-passed-over.md)
- [Retries after a crash on a full disk](retries-after-a-crash-on-a-full-disk.md)
- [Revisions that waited for a token](revisions-that-waited-for-a-token.md)
- [One node sent 115 MB of roster messages in an epoch](routed-messages-that-multiplied.md)
- [A scale-in passed for a cut](scale-in-passed-for-a-cut.md)
- [Silent keys crowded the list](silent-keys-crowded-the-list.md)
- [Slow links forked the ledger](slow-links-forked-the-ledger.md)
- [Two slow requests passed for a writer's buffer](slow-requests-that-passed-for-a-buffer.md)
- [StatsD lines were judged by earlier ones](statsd-lines-judged-by-earlier-ones.md)
- [StatsD refused counters whose last tag ended in a number](statsd-tags-that-end-in-a-number.md)
- [Stops outlived a deploy in the saved state](stops-that-outlived-a-deploy.md)
- [A rollback left sums short for good](sums-of-a-rolled-back-release.md)
- [Surveys called running nodes unheard](surveys-paid-for-as-upkeep.md)
- [Two folders of one fleet](two-folders-of-one-fleet.md)
- [Two forms of syslog's header were not known](two-forms-of-syslogs-header.md)
- [Uneven traffic passed its rate in a cut](uneven-traffic-in-a-cut.md)
- [Ended votes counted again](votes-that-came-back.md)
- [The dashboard hid alerts, steps and totals](what-the-dashboard-hid.md)
- [Windows that said too little](windows-that-said-too-little.md)
- [Numbered fields moved in logs with further columns before the date](words-that-moved-before-the-date.md)
- [Workers that slept lost their rate](workers-that-slept-lost-their-rate.md)
- [An alert ended when others seemed to take its writer's place](writers-that-seemed-replaced.md)

## Wrong figures and status

| File | How it showed |
| --- | --- |
| [a-leave-that-all-rosters-lost](a-leave-that-all-rosters-lost.md) | After a crash of all, a node that had left counted as written off. |
| [a-revision-that-undid-a-later-fall](a-revision-that-undid-a-later-fall.md) | Nodes ended on one total, as 178 of 188 and of 189. |
| [a-breakdown-that-stays-owed](a-breakdown-that-stays-owed.md) | After a node vanished just after a close, windows by region never turned final. It is open. |
| [breakdowns-that-had-no-room](breakdowns-that-had-no-room.md) | A healthy fleet's window by region lacked its first epoch, flagged. It is open. |
| [spent-keys-among-new-agents](spent-keys-among-new-agents.md) | When most agents were new, they admitted keys whose quota was spent. |
| [short-reads-in-a-cut](short-reads-in-a-cut.md) | In a cut, a month's total read 4,190 for 1,718,390. |
| [zeros-and-repeats-in-promql](zeros-and-repeats-in-promql.md) | A region beyond a cut had a rate of 0, and a graph's last point came twice. |
| [a-backlog-that-outlasted-its-promise](a-backlog-that-outlasted-its-promise.md) | Live answers had 60 of 460 with no flag while a recorder caught up. |
| [a-dated-write-in-an-agents-first-epoch](a-dated-write-in-an-agents-first-epoch.md) | PromQL lacked a restarted agent's dated write, with no warning. |
| [a-new-log-with-the-old-inode](a-new-log-with-the-old-inode.md) | A follower called a renamed log truncated. |
| [an-incident-that-led-to-the-minute-before](an-incident-that-led-to-the-minute-before.md) | The dashboard called a partition's first epoch converged. |
| [a-difference-in-a-young-fleet](a-difference-in-a-young-fleet.md) | `x - x offset 1h` was empty in a fleet's first hour. |
| [a-bad-name-in-a-large-batch](a-bad-name-in-a-large-batch.md) | One refused name flagged 70 good counters. |
| [an-at-inside-a-subquery](an-at-inside-a-subquery.md) | Nested subqueries with `@` gave nothing. |
| [a-refused-name-that-was-new](a-refused-name-that-was-new.md) | A rare counter lacked a refused write, and nothing was flagged. It is open, since the fix held alerts. |
| [a-move-that-paid-a-dead-nodes-debt](a-move-that-paid-a-dead-nodes-debt.md) | After a change of regions, owed minutes turned final and short. |
| [a-return-that-paid-a-dead-nodes-debt](a-return-that-paid-a-dead-nodes-debt.md) | Nodes that were back after hours made a dead newcomer's minute final and short. |
| [a-restart-just-before-a-heal](a-restart-just-before-a-heal.md) | A site that had restarted in a cut called its stale minute final. |
| [owed-after-a-boot-in-1970](owed-after-a-boot-in-1970.md) | After a boot with all clocks far behind, those minutes stayed owed. |
| [untaken-after-a-long-outage](untaken-after-a-long-outage.md) | After an outage of over a week, `leave` reported a loss that had not happened. |
| [a-rule-over-epochs-that-had-gone](a-rule-over-epochs-that-had-gone.md) | A rule's rate was half the truth on a calm fleet. |
| [a-backfilled-windows-rate](a-backfilled-windows-rate.md) | A backfilled day's rate was 198 a second for 0.58. |
| [minutes-that-were-lived-again](minutes-that-were-lived-again.md) | Final minutes grew with no sign when all clocks went back. |
| [final-on-both-sides-of-a-cut](final-on-both-sides-of-a-cut.md) | The sides of a cut gave different final figures. |
| [final-in-a-large-fleet](final-in-a-large-fleet.md) | No minute of 100,000 agents turned final, and under steady crashes they were late. |
| [a-label-that-lost-to-a-live-answer](a-label-that-lost-to-a-live-answer.md) | After a lost disk, a label lacked writes that had survived. It is open in part. |
| [four-leads-on-windows](four-leads-on-windows.md) | A minute was final while a stopped node delivered, and others were late or stayed owed. |
| [a-stop-that-a-blackout-erased](a-stop-that-a-blackout-erased.md) | After a crash of all, minutes were owed for a node that had just stopped. |
| [a-senders-clock-that-stepped-back](a-senders-clock-that-stepped-back.md) | An OTLP epoch had 7,566 for 5,000. |
| [equal-deltas-that-were-confirmed](equal-deltas-that-were-confirmed.md) | Two deltas got 200, and counted once. |
| [two-nodes-that-changed-places](two-nodes-that-changed-places.md) | An alert ended when one node came back as the slow one went. |
| [late-growth-in-a-rules-rate](late-growth-in-a-rules-rate.md) | After a gap, a rule's rate was too high. |
| [resolved-on-a-range-that-lacked-nodes](resolved-on-a-range-that-lacked-nodes.md) | An offset or a heal resolved an alert whose cause went on. |
| [charts-without-their-newest-hours](charts-without-their-newest-hours.md) | The month's chart ended up to six hours ago. |
| [a-senders-own-cut-that-paged](a-senders-own-cut-that-paged.md) | A sender's one answer alone raised a page on low traffic. |
| [gauge-series-past-the-ceiling](gauge-series-past-the-ceiling.md) | StatsD gauge series fell silent with no flag. |
| [alerts-past-their-ceilings](alerts-past-their-ceilings.md) | A ninth set of rules may have no sender. |
| [two-units-that-add-up](two-units-that-add-up.md) | Seconds and milliseconds were added up, flagged. It is open. |
| [an-alert-on-a-counter-that-went-quiet](an-alert-on-a-counter-that-went-quiet.md) | A total outage resolved its own alert after six minutes. |
| [a-clean-restart-resolved-an-alert](a-clean-restart-resolved-an-alert.md) | A restart of the slow node resolved its alert. |
| [a-log-known-by-its-header](a-log-known-by-its-header.md), [a-rotation-that-was-still-held](a-rotation-that-was-still-held.md) | A restarted follower counted 110 of 1,110 lines. |
| [a-seed-that-could-not-knock](a-seed-that-could-not-knock.md), [a-neighbours-late-knock](a-neighbours-late-knock.md) | Nodes misjudged whether they were behind a NAT, and were left out of answers. |
| [reports-that-waited-out-an-outage](reports-that-waited-out-an-outage.md) | Three minutes of OTLP landed in one. |
| [a-series-that-was-new-since-a-crash](a-series-that-was-new-since-a-crash.md) | A first burst of errors was lost to a crash. |
| [a-lost-feeder-resolved-an-alert](a-lost-feeder-resolved-an-alert.md) | An alert ended when its slow service stopped answering. |
| [an-upgrade-that-awaited-its-predecessor](an-upgrade-that-awaited-its-predecessor.md) | No minute turned final after an upgrade on empty disks. |
| [entries-after-damaged-checkpoints](entries-after-damaged-checkpoints.md) | After a fix, damage to idle epochs took the intact writes after them. |
| [unsent-rows-that-no-mark-names](unsent-rows-that-no-mark-names.md) | Retries of lost dated writes still passed for duplicates. Those of undated ones can after a long cut. |
| [limits-that-had-no-test](limits-that-had-no-test.md) | Drifting clocks, lost breakdowns, two faults of large rosters and idle memory. These are open. |
| [retries-with-no-flag](retries-with-no-flag.md) | Some retries counted twice with no flag. They are now known, or flagged. |
| [old-minutes-that-were-never-taken](old-minutes-that-were-never-taken.md) | After hours of downtime, new minutes stayed open and a leave exited with 6. |
| [numbers-that-alternate-between-rows](numbers-that-alternate-between-rows.md) | After a crash, retries of a backfill with no gap were refused. |
| [a-rename-dropped-positions](a-rename-dropped-positions.md) | A rename dropped feeders' positions. Across a reboot it still does in a container with its own network. |
| [a-restore-on-new-addresses](a-restore-on-new-addresses.md) | After a restore on new addresses, no later minute was final. |
| [a-fleet-that-never-rejoined](a-fleet-that-never-rejoined.md) | After a fix, a fleet under its `--expect` refused every write. |
| [a-stripe-added-to-itself](a-stripe-added-to-itself.md) | A labelled metric counted every node twice. |
| [the-mean-of-a-folded-group](the-mean-of-a-folded-group.md) | A folded group gave the mean of a part of its readings. |
| [a-total-of-zero-from-no-node](a-total-of-zero-from-no-node.md) | A total read 0 at full coverage. |
| [seeds-that-passed-for-a-new-fleet](seeds-that-passed-for-a-new-fleet.md) | After a mass stop onto empty disks, retries counted twice and a follower skipped lines. |
| [a-position-lost-in-a-long-absence](a-position-lost-in-a-long-absence.md) | A follower skipped 9,774 lines after its agent had been away for 68 minutes. |
| [recounts-that-dropped-living-nodes](recounts-that-dropped-living-nodes.md), [recounts-by-impatient-readers](recounts-by-impatient-readers.md) | A revision dropped living nodes. |
| [a-final-answer-changed-after-a-step-back](a-final-answer-changed-after-a-step-back.md), [an-answer-whose-deadline-was-stepped-over](an-answer-whose-deadline-was-stepped-over.md) | A final answer changed after a step of the clock. |
| [an-old-answer-as-the-newest](an-old-answer-as-the-newest.md), [totals-after-a-step-back](totals-after-a-step-back.md) | After all clocks went back, an old answer passed for the newest, and Prometheus's totals stood still. |
| [a-verdict-that-was-forgotten](a-verdict-that-was-forgotten.md), [a-clock-that-crept](a-clock-that-crept.md) | A node with a wrong clock confirmed writes. |
| [a-wait-that-vanished](a-wait-that-vanished.md) | A final answer lost its `wait_seconds`. |
| [regions-that-did-not-add-up](regions-that-did-not-add-up.md) | Regions added up to more than the fleet. |
| [a-window-short-of-its-epochs](a-window-short-of-its-epochs.md), [a-metric-from-outside-the-answer](a-metric-from-outside-the-answer.md) | A window was not the sum of its epochs. |
| [statuses-of-a-collapsed-deploy](statuses-of-a-collapsed-deploy.md), [a-keeper-that-confirmed-itself](a-keeper-that-confirmed-itself.md) | A stale copy of the roster made `expected` and `departed` wrong. |
| [a-windows-missing-regions](a-windows-missing-regions.md) | A window did not name a region that it lacked. |
| [pauses-between-timers](pauses-between-timers.md) | Long pauses were not flagged. |
| [the-makers-ledger](the-makers-ledger.md), [rises-had-no-date](rises-had-no-date.md), [a-start-that-cancels-no-stop](a-start-that-cancels-no-stop.md) | `expected` was too low after restarts. |
| [restored-disks-inside-a-cut](restored-disks-inside-a-cut.md), [state-that-was-a-minute-old](state-that-was-a-minute-old.md) | A cut-off part with old state said `converged`. |
| [a-stale-position-behind-a-memo](a-stale-position-behind-a-memo.md) | After a full disk, a log passed for up to date. |
| [a-damaged-snapshot-and-a-second-start](a-damaged-snapshot-and-a-second-start.md) | A damaged log doubled some writes, and took others from windows. |
| [retries-after-a-damaged-log](retries-after-a-damaged-log.md) | Retries of writes that damage had taken were told that they were duplicates. |
| [newcomers-in-the-places-of-silent-nodes](newcomers-in-the-places-of-silent-nodes.md), [names-that-outlast-processes](names-that-outlast-processes.md) | Replacements erased silent nodes from `expected`. |
| [rises-with-no-newcomer](rises-with-no-newcomer.md) | `expected` rose with no newcomer, or too late with one. |
| [a-return-that-cancels-anothers-stop](a-return-that-cancels-anothers-stop.md) | A node that had stopped left `expected` five epochs early. |
| [a-leave-and-a-return-inside-a-cut](a-leave-and-a-return-inside-a-cut.md) | `expected` fell after a heal. |
| [a-fall-dated-in-the-future](a-fall-dated-in-the-future.md) | `expected` could not rise after a clock was set right. |
| [nodes-that-were-silent-in-turn](nodes-that-were-silent-in-turn.md) | Nodes aged out 95 s after their crash. |
| [a-forget-that-erased-the-departed](a-forget-that-erased-the-departed.md) | `forget` erased `departed`. |
| [expect-on-copied-state](expect-on-copied-state.md) | `--expect` did not overrule the doubt about copied state. |
| [ageing-through-restarts](ageing-through-restarts.md), [a-mass-stop-that-no-total-showed](a-mass-stop-that-no-total-showed.md) | `expected` never fell. |
| [prometheus-totals-through-a-restart](prometheus-totals-through-a-restart.md), [two-prometheus-servers](two-prometheus-servers.md) | Prometheus missed growth, and a page ended too soon. |
| [an-archive-in-the-making](an-archive-in-the-making.md) | A compressed rotation made an exact epoch `incomplete`. |
| [no-zero-after-a-value](no-zero-after-a-value.md), [a-zero-after-a-slow-stop](a-zero-after-a-slow-stop.md) | A Prometheus got a zero after a value, and counted a total twice. |
| [first-samples](first-samples.md) | Prometheus missed a first burst, or an edited job's totals jumped. |
| [a-page-that-ended-with-a-hang](a-page-that-ended-with-a-hang.md) | A page ended when the slow service hung. |
| [dashboard-short-figures](dashboard-short-figures.md), [a-short-window-after-a-scale-in](a-short-window-after-a-scale-in.md) | The dashboard showed short figures as whole. |
| [gaps-that-gave-no-sign](gaps-that-gave-no-sign.md) | A stream, a history and a large write had gaps with no sign. |
| [no-answer-after-a-final-one](no-answer-after-a-final-one.md) | A stream said `not converged` for an answer that its node held. |
| [two-claims-of-the-manual](two-claims-of-the-manual.md) | The manual promised too much of folded regions, and of rolling deploys. |
| [a-stripe-of-no-node](a-stripe-of-no-node.md) | A restarted node gave a final answer without its labelled metrics. |
| [a-final-window-that-changed](a-final-window-that-changed.md) | A final window changed. |
| [a-stop-with-no-taker](a-stop-with-no-taker.md) | Most of a fleet stopped and lost its disks, and the checker demanded rows that no disk had. |
| [a-stop-that-got-no-reply](a-stop-that-got-no-reply.md) | A site that heard nothing at its stop started inside a cut, and final minutes lacked its writes. It is open in part. |
| [one-reply-signs-on-and-off](one-reply-signs-on-and-off.md) | A site that was not heard confirmed writes, and a fleet refused all. It is open in part. |
| [a-forget-that-missed-an-older-disk](a-forget-that-missed-an-older-disk.md) | After `forget` of a name that had had two disks, no later minute was final. |
| [namesakes-whose-seats-were-lost](namesakes-whose-seats-were-lost.md) | After most disks were lost at once, later minutes stayed owed until `forget`. It is open. |
| [minutes-that-stay-owed](minutes-that-stay-owed.md) | Minutes stayed owed after `forget`. It is open in part. |
| [wakes-at-heavy-loss](wakes-at-heavy-loss.md) | At 60% loss a node woke 1,000 times a second. |
| [keepers-that-relied-on-each-other](keepers-that-relied-on-each-other.md) | Clean stops on busy hosts lost a whole shelf of rows. |
| [a-busy-reader-of-many-regions](a-busy-reader-of-many-regions.md) | Among 70 busy regions, minutes by region came `unsettled`. |
| [keepers-behind-a-sync](keepers-behind-a-sync.md) | No keeper answered for 40 s, and some minutes never turned final. |
| [keepers-that-had-gone](keepers-that-had-gone.md) | On busy hosts, windows stayed owed for good after keepers had crashed. |
| [two-keepers-that-had-left](two-keepers-that-had-left.md) | A read of an empty slice failed, since it waited for two silent keepers in turn. |
| [a-pipe-that-ended-during-a-check](a-pipe-that-ended-during-a-check.md) | `record --stdin` exited 0 after a crash had lost its lines. |
| [short-windows-that-passed-for-whole](short-windows-that-passed-for-whole.md) | The audit raised a false alarm, and the search for its cause found three faults. |
| [names-that-outrank-the-count](names-that-outrank-the-count.md), [names-at-the-top-of-a-large-region](names-at-the-top-of-a-large-region.md) | Leaves and newcomers took silent nodes out of `expected`. |
| [a-sleeper-that-expected-too-few](a-sleeper-that-expected-too-few.md), [a-newcomer-that-hid-a-crash](a-newcomer-that-hid-a-crash.md) | After churn, `expected` or `/v1/missing` was wrong for an epoch. The first is open in part. |
| [a-forget-that-cancelled-a-leave](a-forget-that-cancelled-a-leave.md), [a-forget-during-a-restart](a-forget-during-a-restart.md) | `forget` advised a count that undid a leave, or was undone by a restart. |
| [a-bequest-that-outlived-a-rollback](a-bequest-that-outlived-a-rollback.md) | Prometheus counted its totals twice after a short rollback. |
| [a-bequest-and-another-folder](a-bequest-and-another-folder.md) | A change of folder that is undone counts growth twice. It is open for OTLP. |
| [places-that-nobody-was-owed](places-that-nobody-was-owed.md), [a-fall-that-was-not-saved](a-fall-that-was-not-saved.md) | `expected` stayed too high. It is open in part. |
| [places-that-were-expected-twice](places-that-were-expected-twice.md) | Behind an overloaded root, 30,000 nodes expected 30,033. |
| [a-crash-that-passed-for-a-stop](a-crash-that-passed-for-a-stop.md) | A crash or a cut just after a restart passed for a stop. It is open in part. |
| [a-window-over-other-nodes](a-window-over-other-nodes.md) | A window did not say that its labelled metrics covered other nodes, and the audit took its sums for wrong. |
| [a-final-window-from-its-roll-up](a-final-window-from-its-roll-up.md) | A final window's quantiles changed. |
| [pages-that-ended-too-soon](pages-that-ended-too-soon.md) | Pages ended, or never fired, while the trouble lasted. |
| [one-job-filled-all-totals](one-job-filled-all-totals.md), [omitted-epochs-on-an-empty-disk](omitted-epochs-on-an-empty-disk.md) | Prometheus's totals were short, with no sign. |

## Lost readings and history

| File | How it showed |
| --- | --- |
| [sums-that-outlived-their-parts](sums-that-outlived-their-parts.md) | Late writes missed or replaced sums whose parts had been lost or evicted. One case is open. |
| [rows-that-left-a-busy-host-late](rows-that-left-a-busy-host-late.md) | Machines that vanished 4 to 6 s after a close lost its writes. |
| [slices-that-passed-for-alike](slices-that-passed-for-alike.md) | Two metrics disagreed in a final minute. |
| [rows-forgotten-for-want-of-descriptors](rows-forgotten-for-want-of-descriptors.md) | Rows that could not be read passed for absent. |
| [another-fleets-rows](another-fleets-rows.md) | An agent whose `--data-dir` could not be listed answered from another fleet's rows. |
| [a-restart-while-the-clocks-were-ahead](a-restart-while-the-clocks-were-ahead.md) | A restart with all clocks 60 days ahead deleted the history. It is open for new disks. |
| [a-rollback-after-a-crash](a-rollback-after-a-crash.md) | e10c37fd lacked the writes that only a crashed agent's log had. |
| [a-page-fault-on-a-hung-disk](a-page-fault-on-a-hung-disk.md) | A disk that hung under a read of cold rows stopped its agent. |
| [a-clean-restart-on-a-full-disk](a-clean-restart-on-a-full-disk.md) | After a restart or a power cut on a full disk, later minutes stayed owed. |
| [forgotten-by-count-and-still-owed](forgotten-by-count-and-still-owed.md) | A `forget` was lost if all agents were killed just after it. |
| [writes-that-fitted-nowhere](writes-that-fitted-nowhere.md) | Confirmed writes were dropped when the disk and memory were full. |
| [a-rotation-on-a-full-disk](a-rotation-on-a-full-disk.md) | A key rotation on a full disk made the history foreign. |
| [a-stop-gave-up-by-the-clock](a-stop-gave-up-by-the-clock.md), [one-refusal-cancelled-a-hand-over](one-refusal-cancelled-a-hand-over.md) | A hand-over ended before its readings had a taker. |
| [a-leave-lost-its-last-writes](a-leave-lost-its-last-writes.md), [a-leave-in-the-epoch-of-a-start](a-leave-in-the-epoch-of-a-start.md) | `peerstat leave` lost writes, or ended as a plain stop. |
| [a-stop-is-not-a-crash](a-stop-is-not-a-crash.md), [a-scale-in-on-busy-hosts](a-scale-in-on-busy-hosts.md), [stoppers-that-knew-no-survivor](stoppers-that-knew-no-survivor.md), [the-last-survivor](the-last-survivor.md), [survivors-that-met-and-forgot](survivors-that-met-and-forgot.md) | A scale-in lost readings. |
| [the-last-save-was-abandoned](the-last-save-was-abandoned.md), [the-last-disk-had-the-only-copy](the-last-disk-had-the-only-copy.md), [a-rollback-lost-the-last-nodes-readings](a-rollback-lost-the-last-nodes-readings.md) | Readings were not saved, or not read back. |
| [saved-readings-and-the-freeze](saved-readings-and-the-freeze.md), [what-whole-restarts-and-cuts-showed](what-whole-restarts-and-cuts-showed.md), [a-stop-that-took-a-cut-for-the-end](a-stop-that-took-a-cut-for-the-end.md), [a-crash-before-a-stop-of-the-fleet](a-crash-before-a-stop-of-the-fleet.md) | A restart of the whole fleet, or a stop inside a cut, lost readings. |
| [two-clones-confirmed-one-epoch](two-clones-confirmed-one-epoch.md), [a-clone-that-stopped-before-its-call](a-clone-that-stopped-before-its-call.md), [a-hung-process-that-was-stopped](a-hung-process-that-was-stopped.md), [a-replacement-that-joined-late](a-replacement-that-joined-late.md), [a-woken-process-asks-first](a-woken-process-asks-first.md), [older-successors](older-successors.md) | One of two processes of a name lost confirmed writes. |
| [stripes-and-the-last-call](stripes-and-the-last-call.md), [stripes-close-with-the-headline](stripes-close-with-the-headline.md), [a-latecomer-after-its-stripes-maker](a-latecomer-after-its-stripes-maker.md), [stripes-of-short-epochs](stripes-of-short-epochs.md) | A counted node's labelled writes were left out. |
| [a-lone-seed-stopped-answering](a-lone-seed-stopped-answering.md) | A seed lost its epoch when its first peer died. |
| [leaves-and-the-default-folder](leaves-and-the-default-folder.md) | A leave was undone, and a start missed its predecessor's state. |
| [a-doubt-that-deleted-a-gauge](a-doubt-that-deleted-a-gauge.md) | A broken promise took a gauge's reading back. |
| [a-history-that-says-what-it-lacks](a-history-that-says-what-it-lacks.md), [history-after-a-deploy-and-a-scale-in](history-after-a-deploy-and-a-scale-in.md), [history-after-mass-restarts](history-after-mass-restarts.md), [history-of-retired-regions](history-of-retired-regions.md) | The history lacked epochs. |
| [a-refill-after-a-scale-in](a-refill-after-a-scale-in.md), [an-epoch-without-a-roll-up](an-epoch-without-a-roll-up.md) | A window lacked epochs. |
| [a-refill-of-an-unrevised-total](a-refill-of-an-unrevised-total.md) | A restarted node took a cut-off side's short answer into its history. |
| [a-history-that-aged-with-the-clock](a-history-that-aged-with-the-clock.md) | A jump of all clocks emptied the history. |
| [breakdowns-of-a-strained-stop](breakdowns-of-a-strained-stop.md), [records-lost-to-clean-exits](records-lost-to-clean-exits.md), [a-stop-behind-a-cut-rate](a-stop-behind-a-cut-rate.md) | Clean stops lost an epoch's labelled breakdown, or other records. |
| [missing-nodes-after-a-mass-stop](missing-nodes-after-a-mass-stop.md), [names-that-the-survivors-had](names-that-the-survivors-had.md) | `/v1/missing` lacked names. |
| [a-counted-node-listed-as-restarted](a-counted-node-listed-as-restarted.md) | `/v1/missing` listed a node that was counted. |
| [a-counted-node-listed-as-silent](a-counted-node-listed-as-silent.md) | `/v1/missing` listed a counted node when no member had the roll. |
| [a-start-that-deleted-others-files](a-start-that-deleted-others-files.md) | A start deleted other programs' files in `--data-dir`. |
| [a-scale-in-and-its-lost-goodbyes](a-scale-in-and-its-lost-goodbyes.md) | A large scale-in on overloaded hosts leaves nodes out. It is open in part. |
| [a-hang-on-a-starved-host](a-hang-on-a-starved-host.md) | A hung agent displaced its replacement's writes. |
| [an-outline-that-outlived-its-figures](an-outline-that-outlived-its-figures.md), [a-restart-just-after-the-next-close](a-restart-just-after-the-next-close.md), [a-parent-that-only-acknowledged](a-parent-that-only-acknowledged.md) | A restart of the whole fleet lost an epoch's labelled metrics. |
| [an-heir-that-had-yet-to-join](an-heir-that-had-yet-to-join.md), [history-of-a-side-that-restarts](history-of-a-side-that-restarts.md) | Restarts of all its holders lost the history. With no lasting disks that is open in part. |
| [an-expect-that-rewrote-the-past](an-expect-that-rewrote-the-past.md) | A change of `--expect` changed the status of final answers. |
| [a-lone-agent-on-a-foreign-disk](a-lone-agent-on-a-foreign-disk.md) | Its stop did not save the closed epoch's readings. |
| [a-restarted-root-that-kept-the-latecomers](a-restarted-root-that-kept-the-latecomers.md) | On busy hosts their parts went in a circle, and a stripe lacked them. |
| [an-answer-that-was-not-yet-final](an-answer-that-was-not-yet-final.md) | A restart of the whole fleet lost an epoch between its last total and its deadline. |
| [an-epoch-that-ended-during-a-refill](an-epoch-that-ended-during-a-refill.md) | A history lacked the epoch that had just become final. |
| [an-unread-stripe-and-its-roots-successor](an-unread-stripe-and-its-roots-successor.md), [a-root-that-died-with-a-late-revision](a-root-that-died-with-a-late-revision.md) | One crash lost an epoch's labelled metrics for every node. |
| [a-full-history](a-full-history.md), [a-stop-that-stalled](a-stop-that-stalled.md) | A full history fetched nothing, and a stop gave up its records. |
| [clocks-that-ran-ahead](clocks-that-ran-ahead.md) | Clocks that ran ahead cost nodes their writes. It is open in part. |
| [gaps-of-a-clock-that-was-adrift](gaps-of-a-clock-that-was-adrift.md) | A node's history kept silent gaps after its clock had drifted in a cut. |
| [a-scale-in-that-keeps-its-tree](a-scale-in-that-keeps-its-tree.md), [adopters-in-one-region](adopters-in-one-region.md) | Confirmed writes missed their epoch. These are open, in whole or in part. |
| [a-heal-on-starved-hosts](a-heal-on-starved-hosts.md) | Nodes that returned from a long cut to starved hosts were left out. |
| [the-missing-nodes-of-an-older-answer](the-missing-nodes-of-an-older-answer.md), [a-stop-whose-goodbye-was-lost](a-stop-whose-goodbye-was-lost.md) | `/v1/missing` gave an older answer's list, or lacked a stopped node. |

## Inputs

| File | How it showed |
| --- | --- |
| [a-log-and-its-neighbours](a-log-and-its-neighbours.md), [copies-and-unseen-rotations](copies-and-unseen-rotations.md), [logs-that-came-and-went](logs-that-came-and-went.md) | A followed log's lines counted twice, or not at all. |
| [restarts-and-split-reports](restarts-and-split-reports.md) | A target that reloaded often stayed at 0, and a split report lost a new series. |
| [json-after-a-message](json-after-a-message.md) | Log lines were passed over. |
| [a-crash-that-passed-for-a-restart](a-crash-that-passed-for-a-restart.md) | A follower exited with 0 after its agent had lost its lines. |
| [losses-before-the-agent](losses-before-the-agent.md) | Refused writes, a stopped pipe and dated samples lost input with no flag. |
| [inputs-across-a-step](inputs-across-a-step.md) | Scraping and OTLP took a step of the clock for time. |
| [old-totals-that-passed-for-growth](old-totals-that-passed-for-growth.md) | An old total counted as growth. |
| [otlp-figures-that-were-too-high](otlp-figures-that-were-too-high.md), [one-pace-for-a-process](one-pace-for-a-process.md), [two-timers-in-one-resource](two-timers-in-one-resource.md) | OTLP figures were off, with no flag. |
| [flags-that-covered-one-epoch](flags-that-covered-one-epoch.md), [feeders-forgotten-at-a-restart](feeders-forgotten-at-a-restart.md), [notes-after-a-key-rotation](notes-after-a-key-rotation.md), [a-flag-that-a-stop-cleared](a-flag-that-a-stop-cleared.md) | A loss was flagged too briefly. |
| [short-jobs-and-long-intervals](short-jobs-and-long-intervals.md), [lone-events-in-one-epoch](lone-events-in-one-epoch.md) | OTLP lost short jobs, and spread reports unevenly. |
| [gauges-that-report-seldom](gauges-that-report-seldom.md), [a-series-that-came-and-went](a-series-that-came-and-went.md) | An OTLP gauge was not held, or was held for too long. |
| [deltas-counted-twice-or-not-at-all](deltas-counted-twice-or-not-at-all.md) | Repeats and equal points were confused. |
| [bequests-on-a-slow-disk](bequests-on-a-slow-disk.md) | A slow disk lost running totals. |
| [a-batch-of-many-resources](a-batch-of-many-resources.md) | A Collector's default batch was refused. |
| [what-no-agent-can-mend](what-no-agent-can-mend.md) | Three OTLP faults stay open in part. |
| [fractions-of-idle-series](fractions-of-idle-series.md) | Fractions did not add up. |
| [statsd-lines-that-were-late-unflagged](statsd-lines-that-were-late-unflagged.md), [statsd-tags-in-any-order](statsd-tags-in-any-order.md) | StatsD lost lines, or ended on an older value. |
| [attributes-that-read-the-same](attributes-that-read-the-same.md), [labels-that-are-not-text](labels-that-are-not-text.md) | Two series were taken for one. |
| [a-delta-of-unknown-start](a-delta-of-unknown-start.md), [workers-and-first-measurements](workers-and-first-measurements.md) | OTLP's first reports and workers with no id gave wrong figures. |
| [a-stray-quote](a-stray-quote.md) | A log line was passed over with no flag. |
| [a-copy-that-passed-for-a-truncation](a-copy-that-passed-for-a-truncation.md), [a-link-to-no-file-yet](a-link-to-no-file-yet.md) | A rotation made lines count twice, or failed the follower. |
| [two-waits-at-a-stop](two-waits-at-a-stop.md) | A stopping agent named either of two waits. |
| [workers-that-come-and-go](workers-that-come-and-go.md), [pools-that-start-and-crash](pools-that-start-and-crash.md), [series-that-start-late](series-that-start-late.md) | OTLP workers with no id gave wrong figures, or stayed flagged. |
| [a-crash-after-a-lost-report](a-crash-after-a-lost-report.md), [a-crash-before-a-slow-boot](a-crash-before-a-slow-boot.md) | An OTLP sender's crash was not flagged. |
| [a-restart-over-a-first-report](a-restart-over-a-first-report.md) | An agent's restart lost a new OTLP process's growth, and counters' fractions. |
| [missed-after-one-report](missed-after-one-report.md) | An OTLP process was not missed before its second report. It is open in part. |
| [a-gauge-that-a-stop-left-out](a-gauge-that-a-stop-left-out.md) | An OTLP gauge was absent with no flag at the agent's stop. |
| [equal-deltas](equal-deltas.md) | Equal deltas were dropped with no flag. They are still dropped. |
| [a-fill-that-was-held-up](a-fill-that-was-held-up.md) | A starved agent flagged a whole epoch. |
| [a-restart-behind-an-idle-counter](a-restart-behind-an-idle-counter.md) | A scraped service's restart was not flagged. It is open in part. |
| [a-series-that-came-back](a-series-that-came-back.md), [replies-out-of-step](replies-out-of-step.md) | Scraped growth was lost, or in the wrong epoch, with no flag. |
| [two-followers-across-a-close](two-followers-across-a-close.md) | A follower's restart lost lines with no flag. |
| [a-log-of-equal-lines](a-log-of-equal-lines.md) | A new log passed for a copy of the last. |
| [groups-that-were-folded-away](groups-that-were-folded-away.md) | A short total on Prometheus's page looked exact. |
| [a-window-that-was-told-once](a-window-that-was-told-once.md) | A window's stream did not end on the final answer. |
| [a-promise-that-waited](a-promise-that-waited.md) | A pause that ended at a close lost a follower's lines with no flag. |
| [names-past-the-headline](names-past-the-headline.md) | A list of names was short, and did not say so. |
| [one-gauge-from-two-inputs](one-gauge-from-two-inputs.md) | `--drop-label` let one input's gauge replace another's. |

## Late or short answers

| File | How it showed |
| --- | --- |
| [for-through-a-cut-of-all-links](for-through-a-cut-of-all-links.md) | A page came after 75 s, with `for: 40s`. It is open. |
| [a-missed-epoch-that-is-told-once](a-missed-epoch-that-is-told-once.md) | A stream ended an epoch on an event that was not final. |
| [two-leads-on-connectors](two-leads-on-connectors.md) | PromQL lacked a dated write, and a scraped minute lacked `incomplete`. |
| [the-starved-days-spike](the-starved-days-spike.md) | Open: the spike's epoch ends whole less often than on e10c37fd. |
| [stripes-inside-a-cut](stripes-inside-a-cut.md) | Labelled metrics were missing inside a cut. |
| [stripes-through-a-deploy](stripes-through-a-deploy.md) | Labelled metrics were missing during deploys. |
| [dashboard-in-a-cut](dashboard-in-a-cut.md) | A dashboard inside a cut showed no answers for the healthy past. |
| [a-first-sample-through-a-restart](a-first-sample-through-a-restart.md) | A new series stayed at 0 for over two minutes. It is open. |
| [a-heal-just-before-the-deadline](a-heal-just-before-the-deadline.md) | Connected nodes ended on different answers. |
| [parts-that-waited-for-a-poll](parts-that-waited-for-a-poll.md) | The answer took up to 4.3 s after the best twenty nodes died. |
| [a-list-behind-dead-contacts](a-list-behind-dead-contacts.md) | With many sites dead, a list of the missing ran out of time on its way to their keepers. |
| [a-side-behind-a-restarted-carrier](a-side-behind-a-restarted-carrier.md) | Nodes that came back after the last call revised the answer. |
| [the-backstop](the-backstop.md) | Lines, stars and slow gateways left nodes out. |
| [relays-along-slow-links](relays-along-slow-links.md), [jitter-is-no-queue](jitter-is-no-queue.md) | A chain of slow links ended short. |
| [pending-nodes-with-no-way-in](pending-nodes-with-no-way-in.md), [a-queue-that-nothing-disproved](a-queue-that-nothing-disproved.md) | A connected node ended outside the total. |
| [queues-and-narrow-links](queues-and-narrow-links.md) | Shared queues and narrow links can cost an epoch some nodes. |
| [a-clock-that-was-set-right](a-clock-that-was-set-right.md), [a-lone-node-whose-clock-came-back](a-lone-node-whose-clock-came-back.md) | A node sat out after its clock was set right. |
| [figures-over-slow-links](figures-over-slow-links.md), [figures-along-a-slow-chain](figures-along-a-slow-chain.md), [a-path-that-is-a-circle](a-path-that-is-a-circle.md) | Labelled metrics did not reach their readers. |
| [a-deploy-on-saturated-hosts](a-deploy-on-saturated-hosts.md) | A fast deploy with no CPU to spare loses readings. It is open. |
| [a-spike-that-outlasted-its-span](a-spike-that-outlasted-its-span.md) | The simulator starved a core long after the spike had ended. |
| [readers-that-never-caught-up](readers-that-never-caught-up.md) | Readers had no labelled metrics for epochs after an overload. |
| [first-series-reshaped-the-tree](first-series-reshaped-the-tree.md) | The first epoch with series had a short headline. |
| [holders-along-a-chain](holders-along-a-chain.md), [records-along-a-chain](records-along-a-chain.md), [regions-past-the-headlines-limit](regions-past-the-headlines-limit.md) | Reads by region failed. |
| [reads-down-a-tail](reads-down-a-tail.md) | Reads failed at the end of a line of nodes. |
| [a-stripe-behind-its-headlines-way-out](a-stripe-behind-its-headlines-way-out.md), [stripes-that-end-short](stripes-that-end-short.md) | A stripe lacked a node that its headline counted. It is open in part. |
| [one-contact-in-reach](one-contact-in-reach.md), [few-working-links](few-working-links.md), [a-latecomer-and-a-slow-root](a-latecomer-and-a-slow-root.md) | A connected node can find the fleet too late. These are open. |
| [halves-of-a-slow-tree](halves-of-a-slow-tree.md), [a-call-from-a-dead-namesake](a-call-from-a-dead-namesake.md) | Connected nodes were left out, or sat out. These are open. |
| [a-request-on-a-slow-link](a-request-on-a-slow-link.md), [a-promise-that-was-never-kept](a-promise-that-was-never-kept.md) | A reader behind slow links missed the deadline. |
| [a-maker-with-no-way-out](a-maker-with-no-way-out.md) | A stripe lacked a node that its headline had. It is open. |
| [a-stream-held-up-by-a-missed-epoch](a-stream-held-up-by-a-missed-epoch.md) | A stream was seconds late, and a test failed now and then. |

## Hangs, security and cost

| File | How it showed |
| --- | --- |
| [requests-to-a-dead-keeper](requests-to-a-dead-keeper.md) | Under churn a node held a third more memory, and its rows waited a minute. |
| [the-demo-called-a-start-broken](the-demo-called-a-start-broken.md) | The demo's checker could not tell whom a starting fleet counted. |
| [the-demo-and-sigterm](the-demo-and-sigterm.md) | The demo failed when it was ended. |
| [totals-from-a-faulty-peer](totals-from-a-faulty-peer.md), [a-ledger-that-cannot-be-read-back](a-ledger-that-cannot-be-read-back.md) | A faulty peer could stop an agent, or spoil its state. |
| [a-clone-that-woke-to-a-step](a-clone-that-woke-to-a-step.md) | One of two processes of a name panicked after a pause. |
| [costly-patterns](costly-patterns.md), [one-budget-for-requests](one-budget-for-requests.md) | Requests took too much memory. |
| [a-backlog-of-otlp](a-backlog-of-otlp.md), [a-silent-history](a-silent-history.md) | A stop or a read hung under load. |
| [a-replayed-stranger](a-replayed-stranger.md), [replays-after-a-restart-or-a-step](replays-after-a-restart-or-a-step.md) | Replayed datagrams had an effect. |
| [profiles-and-secrets](profiles-and-secrets.md) | Profiles outlived their token, and showed passwords. |
| [a-revoked-watch-and-a-stopping-read](a-revoked-watch-and-a-stopping-read.md) | Errors named the wrong cause, and packaged links were dead. |
| [two-nodes-that-shared-a-mistake](two-nodes-that-shared-a-mistake.md), [an-unreachable-node-that-was-heard](an-unreachable-node-that-was-heard.md), [a-foreign-disk-that-nobody-saw](a-foreign-disk-that-nobody-saw.md) | `status` did not name a problem. |
| [a-check-on-other-ports](a-check-on-other-ports.md) | `--check` passed ports that the start refused, and a stream lost its place. |
| [dashboard-six-tabs](dashboard-six-tabs.md), [back-undone-by-a-reply](back-undone-by-a-reply.md), [dashboard-small-faults](dashboard-small-faults.md), [dashboard-history-fetched-twice](dashboard-history-fetched-twice.md) | The dashboard hung, lost its view, or fetched too much. |
| [a-storm-of-stripes](a-storm-of-stripes.md), [what-unread-stripes-cost](what-unread-stripes-cost.md), [repairs-paid-by-inbound-traffic](repairs-paid-by-inbound-traffic.md), [the-ceiling-on-the-busiest-node](the-ceiling-on-the-busiest-node.md), [silence-under-heavy-loss](silence-under-heavy-loss.md) | Nodes sent too much. |
| [relays-that-asked-for-ever](relays-that-asked-for-ever.md) | Relays on a slow chain flooded each other without end. |
| [relays-that-spread](relays-that-spread.md) | Nodes flooded each other after a heal. |
| [a-stop-that-idled](a-stop-that-idled.md) | Each stop began 300 ms late, and a test failed now and then. |
| [histograms-on-a-starved-host](histograms-on-a-starved-host.md) | Batches of 8,192 histograms took 167 MB, and epochs missed their live answers. |
| [garbage-outran-the-collector](garbage-outran-the-collector.md) | Windows over floods of series took a busy agent past 128 MB. |
| [memory-of-stalled-senders](memory-of-stalled-senders.md) | Stalled gRPC calls took over 200 MB. |
| [a-page-of-large-live-rows](a-page-of-large-live-rows.md) | A keeper loaded 47 MB for a reply that could not fit, and an old epoch could not be read. |
| [copies-of-large-rows](copies-of-large-rows.md) | Open: windows over long labels took up to 262 MB, and still take over 170. |
| [memory-of-large-rows](memory-of-large-rows.md) | Spare copies of a large row queued up, and took 40 MB. |

## Faults of the tests

| File | How it showed |
| --- | --- |
| [what-the-simulator-hid](what-the-simulator-hid.md) | Clean schedules hid a double count and lost writes. |
| [tests-that-were-loosened](tests-that-were-loosened.md), [two-excuses-in-the-checkers](two-excuses-in-the-checkers.md) | Tests and checkers had come to demand less. |
| [two-tests-that-needed-an-idle-host](two-tests-that-needed-an-idle-host.md) | Two tests gave up sooner than the manual allows. |
| [tests-that-failed-now-and-then](tests-that-failed-now-and-then.md), [a-pause-that-did-not-hold](a-pause-that-did-not-hold.md) | Tests failed by chance. |
| [two-checks-that-failed-by-chance](two-checks-that-failed-by-chance.md) | The audit refused a right window, and a simulation had a limit of real time. |
| [runs-that-did-not-repeat](runs-that-did-not-repeat.md) | Two simulated runs of one seed could differ. |
| [writes-that-were-never-confirmed](writes-that-were-never-confirmed.md) | Two short totals had lost nothing, and a delta that met a close was flagged. |
| [a-backlog-in-the-next-minute](a-backlog-in-the-next-minute.md) | A window lacked 310 of a follower's 4,320 lines. |

## Stops

| File | How it showed |
| --- | --- |
| [a-stop-that-waited-for-a-refused-minute](a-stop-that-waited-for-a-refused-minute.md) | After a write dated over six hours back, a busy host's stop idled for up to 22 s. |
| [slow-stops-after-an-hour](slow-stops-after-an-hour.md) | Clean stops took 15 s once a fleet was an hour old. |
| [requests-that-a-peer-took-along](requests-that-a-peer-took-along.md) | After a restart of the whole fleet, an agent refused OTLP for 13 s. |
| [jitter-taken-for-overload](jitter-taken-for-overload.md) | A scale-in on idle hosts took 8 s, and windows lacked epochs that were on disk. |
| [a-stop-on-a-slow-disk](a-stop-on-a-slow-disk.md) | Each request of a stop waited for a sync of its own. |
| [feeders-held-up-after-a-clean-restart](feeders-held-up-after-a-clean-restart.md) | After a deploy on busy hosts, OTLP got 503 for two minutes. |
| [slow-stops-on-busy-hosts](slow-stops-on-busy-hosts.md) | Stops took up to 22 s, and reads found no keeper. It is open in part. |
| [a-stalled-demo](a-stalled-demo.md) | The demo reported a broken promise after its own process had stalled. |
| [dated-writes-behind-live-answers](dated-writes-behind-live-answers.md) | A breakdown by region lacked dated writes that the plain window had. |

## Every bug of e10c37fd, and of its mends

Rows with an id were known when that release was checked, and the others were found since. Each entry says what was tried, and has the other tests.
A bug that is mended *in part* has a rest that is in the [known issues](../../docs/known-issues.md) or the [limits](../../docs/limits.md). *Impossible* means that two histories give an agent the same input.

| Id | Bug | State | Test |
| --- | --- | --- | --- |
| P1 | [A backfill that outran the disk](a-backfill-that-outran-the-disk.md) | Mended | `faults.TestRowsThatFindNoRoomArePutAgain` |
| P2 | [Old writes at a stop](old-writes-at-a-stop.md) | Mended | `faults.TestAStopPassesOnWritesWhoseMinutesHaveExpired` |
| P3 | [A saved write left the log](a-saved-write-left-the-log.md) | Mended | `faults.TestTheLogKeepsARowThatNoDiskHas` |
| P4 | [A keeper with a full disk](a-keeper-with-a-full-disk.md) | Mended | `faults.TestOneFullDiskHoldsUpNobodysWrites` |
| P5 | [Sums that outlived their parts](sums-that-outlived-their-parts.md) | Mended | `settle.TestALateRowCountsAfterItsRegionHasLostAllItsDisks`; `settle.TestANodesOwnMinuteDoesNotDisplaceLateRowsThatAreLost` |
| P6 | [A row that was rebuilt across a gap](a-row-rebuilt-across-a-gap.md) | Mended | `own.TestAnEpochThatWasSatOutIsNoGap` |
| P7 | [A minute that went with its zone](a-minute-that-went-with-its-zone.md) | In part | `settle.TestAnOpenMinuteOutlivesItsSite` |
| P8 | [A history too long for a stop](a-history-too-long-for-a-stop.md) | Mended | `faults.TestALongHistoryIsHandedOverOrReported` |
| P9 | [An ephemeral agent that exited with 0](an-ephemeral-agent-that-exited-0.md) | Mended | `agent.TestAnEphemeralAgentSaysWhatGoesWithItsFolder` |
| P10 | [Entries after a damaged length](entries-after-a-damaged-length.md). [Damage in the journal of rows](damage-in-the-journal-of-rows.md) | Mended | `own.TestADamagedByteCostsOneWriteAndIsReported` |
| P11 | [A new data folder was not synced in its parent](a-folder-that-was-not-synced.md) | Mended | `store.TestEachNewFolderIsSyncedInItsParent` |
| V1 | [A final minute lacked its dated writes](a-final-minute-without-its-dated-writes.md) | Mended | `faults.TestAMinuteIsNotFinalWithoutItsDatedWrites` |
| V2 | [A minute had one view's counts and the other's figures](counts-and-figures-from-two-views.md) | Mended | `faults.TestARowThatOnlyALiveAnswerHasIsStillOwed` |
| V3 | [A backlog lost its region's name](a-backlog-without-its-region.md) | Mended | `faults.TestADatedWriteKeepsItsRegionsName` |
| V4 | [One agent's `--expect` changed the others' windows](expect-in-shared-rows.md) | Mended | `faults.TestALowExpectHidesNoCrashFromOtherAgents`; `faults.TestAHigherExpectOwesNothingInTheMinuteThatTheFleetGrew` |
| V5 | [Empty stand-ins for keepers were believed](empty-stand-ins-were-believed.md) | Mended | `faults.TestAFinalMinuteKeepsItsDatedWritesOrReopensInACut` |
| V6 | [A final minute shrank when a region went](a-minute-shrank-when-a-region-went.md) | Mended | `faults.TestAMinuteDoesNotShrinkWhenARegionTakesItsRowsAway` |
| V7 | [A sum with one keeper](a-sum-with-one-keeper.md) | Mended | `settle.TestARowAboveTheRegionIsSoonWithKeepersInTwoRegions` |
| V8 | [Stops that hide a restart in a cut](stops-that-hide-a-restart-in-a-cut.md) | In part | `faults.TestASiteThatBootsBeforeItsUplinkLeavesNoFinalMinuteShort`; `faults.TestInputWithNoReceiptIsAwaitedFromASiteThatBootsBeforeItsUplink` |
| V9 | [The minute in which a node aged out was final](the-minute-of-ageing-out.md) | Mended | `faults.TestTheMinuteInWhichANodeAgesOutIsNotFinal` |
| V10 | [An old folder that spoke for another](an-old-folder-that-spoke-for-another.md) | Mended | `faults.TestAnOldFolderDoesNotSpeakForTheEpochsOfAnother` |
| V11 | [Nodes that stalled once outranked a window's worst](the-worst-node-of-a-window.md) | Mended | `summary.TestAStallInOneEpochDoesNotOutrankAWindowsWorstNode` |
| V12 | [A window had figures and no `counted`](figures-without-counted.md). [The oldest step of a history was short](a-short-first-step.md) | Mended | `api.TestOnlyAnAnswerWithFiguresSaysThatItCountsNoNode` |
| M1 | [Places that were expected twice](places-that-were-expected-twice.md) | Mended | `faults.TestRandomSidesOfManySitesExpectTheFleet` |
| M2 | [Sites that were expected twice after losing their disks](sites-expected-twice-after-empty-disks.md) | Mended | `faults.TestManySitesThatReturnOnEmptyDisksAreExpectedOnce` |
| M3 | [Newcomers hid nodes that had restarted inside a cut](newcomers-that-hid-a-cut.md) | Mended | `faults.TestNewcomersDoNotHideNodesThatRestartIntoACut` |
| M4 | [A returned region listed replaced nodes as up](a-replaced-node-that-was-listed-as-up.md) | Mended | `faults.TestARegionThatReturnsListsNoReplacedNodeAsUp` |
| R1 | [A log's position was lost in a long absence](a-position-lost-in-a-long-absence.md) | Mended | `faults.TestAPositionOutlastsALongAbsence` |
| R2 | [A feeder that first called after 15 minutes was taken for new](a-feeder-that-called-late.md) | Mended | `faults.TestAFeederIsKnownHoweverLateItFirstCalls` |
| R3 | [Ceilings forgot feeders, and their retries counted twice](feeders-that-were-crowded-out.md) | Mended | `own.TestAFeederThatHasMadeRoomIsStillKnown` |
| R4 | [Of two doubled retries, only the first was flagged](a-second-retry-with-no-flag.md) | Mended | `faults.TestEachRetryOfALostWriteIsFlaggedAndTheFlagsEnd` |
| R5 | [A backup that was restored under another region read lines again](a-backup-in-another-region.md) | Mended | `store.TestOnlyAnOwnersOriginalFileIsRead` |
| R6 | [A node on a copied folder swallowed its feeder's writes](another-nodes-numbers.md) | Mended | `own.TestAnotherNodesNumbersSwallowNoWrite` |
| R7 | [The Go feeder gave a position that a stale write then passed](a-position-before-a-stale-write.md) | Mended | `client.TestAPositionHoldsWheneverAWriteThatTimedOutArrives` |
| R8 | [Two equal followers both delivered a backlog](two-followers-of-one-backlog.md) | Mended | `logfeed.TestAFollowerWithARequestInDoubtGivesWayOnlyToAnother` |
| I1 | [A link that moved during a restart doubled its lines](a-link-that-moved-during-a-restart.md) | Mended | `follow.TestALinkThatMovesOnDuringARestartIsReadOnce` |
| I2 | [Rotations that were compressed late counted again](rotations-that-were-compressed-late.md) | Mended | `follow.TestRotationsThatAreCompressedLateAreNotReadAgain` |
| I3 | [A log that was empty at the stop lost its lines](a-log-that-was-empty-at-the-stop.md) | In part. A log that is refilled after its truncation cannot be told. | `follow.TestALogThatWasEmptyAtTheStopIsReadFromItsArchiveWithNoTemporaryFolder` |
| I4 | [Rotations that were on disk and not found](rotations-that-were-not-found.md) | Mended | `follow.TestRandomSchedulesOfRotationsAndKills` |
| I5 | [A follower dropped its lines at a 408](a-follower-that-dropped-lines-at-a-408.md) | Mended | `logfeed.TestLinesWhoseRequestTimedOutCountOnce` |
| I6 | [The line after a run of zeros was dropped](the-line-after-a-run-of-zeros.md) | Mended | `follow.TestTheLineAfterARunOfZerosIsRead` |
| I7 | [Sampled StatsD series drifted](fractions-in-a-cache.md) | Mended | `statsd.TestManySampledSeriesStayWithinOneOrAreFlagged` |
| I8 | [A backlog counted in the minute before it was written](a-backlog-in-an-earlier-minute.md) | Mended | `logfeed.TestLinesThatGrowOldAfterTheyAreReadKeepTheirOwnMinutes` |
| Q1 | [A page was lost to a stale alert](a-page-lost-to-a-stale-alert.md) | Mended | `alert.TestAnAlertThatACutOffNodeKeptIsSentAgain` |
| Q2 | [A sum kept every series that passed through it](a-sum-that-kept-every-series.md) | Mended | `promquery.TestASumKeepsOnlyItsGroupsHoweverManySeriesPass` |
| Q3 | [Alerts were resolved without evidence](alerts-resolved-without-evidence.md) | Mended | `alert.TestARollingDeployResolvesNothing` |
| Q4 | [A node with other rules ended an alert](an-alert-ended-by-other-rules.md). [A rule of the same name ended an alert](a-rule-of-the-same-name.md) | Mended | `alert.TestOtherRulesDoNotEndAnAlertWhoseSenderIsAway` |
| Q5 | [Nobody resolved an alert after a reboot or a canary](an-alert-that-nobody-resolved.md) | Mended | `alert.TestACanaryEndsTheAlertsOfTheRulesThatItReplaced` |
| Q6 | [Recorded series differed from their expressions](recorded-series-that-stopped-pages.md) | Mended | `alert.TestARecordedSeriesMayComeFromSeveralInTurn` |
| Q7 | [Queries lacked quiet counters and new ones](quiet-and-new-counters-in-a-query.md). [An alert ended because its counter had gone quiet](an-alert-on-a-counter-that-went-quiet.md) | In part | `promquery.TestAQuietCounterHasARateOfZeroForFiveMinutes`; `alert.TestAnAlertThatDoesNotNameItsQuietCounterOutlastsAnHour`, expected to fail |
| Q8 | [A graph invented growth](a-graph-that-invented-growth.md) | Mended | `promquery.TestEachPointOfAGraphIsTheInstantQueryAtItsTime` |
| Q9 | [Limits and quantiles matched by their spelling](numbers-that-matched-by-spelling.md) | Mended | `promquery.TestNumbersMatchByValue` |
| Q10 | [keep_firing_for ended early in a group with an interval](keep-firing-for-with-an-interval.md). [Rules that could never run passed the check](rules-that-passed-the-check.md). [Prometheus's earliest and latest times were refused](the-earliest-and-latest-times.md) | Mended | `alert.TestKeepFiringForRunsFromTheFirstEvaluationThatDoesNotHold` |
| O1 | [A rollout of a wrong key replaced the whole fleet](a-rollout-of-a-wrong-key.md) | Mended | `agent.TestAgentsThatShareAMistakeStopARollout` |
| O2 | [A reload moved a folder to another fleet](a-reload-that-changed-fleets.md) | Mended | `agent.TestAReloadTakesNoOtherFleetsKey` |
| O3 | [Renamed agents abandoned their default folders](a-rename-and-the-default-folder.md) | Mended | `agent.TestARenamedAgentKeepsItsDefaultFolder` |
| O4 | After a rollback, 25870f5 has no epoch of a later release | Not to be mended. That release cannot read them, and gets no new code. It says `partial`, with `missing_epochs`. Three agents had 0 of 474 writes after the rollback, and all after the next upgrade. | None |
| O5 | [A configuration's blank values and later documents were passed over](blank-values-and-later-documents.md) | Mended | `config.TestNothingInAFileIsPassedOver` |
| O6 | [Files of rows that never shrank](files-that-never-shrank.md) | Mended | `rowstore.TestDeletedRowsGiveTheirRoomBack` |
| O7 | [One query took an agent to 1.4 GB](a-query-that-made-long-labels.md) | Mended | `promquery.TestTheLabelsThatAQueryMakesAreBounded` |
| U1 | [The dashboard contradicted healed windows](the-dashboard-and-healed-windows.md) | Mended | `dashboard.TestAHealedWindowHasItsOwnCounts` |
| U2 | [A backfilled window's rate was too high](a-backfilled-windows-rate.md) | Mended | `faults.TestAWindowSpeaksForTheTimeThatWasBackfilled` |
| U3 | [A healed range's new minutes lacked their last epoch](the-dashboard-and-healed-windows.md) | Mended | `dashboard.TestAHealedWindowHasItsOwnCounts` |
| U4 | [Long charts lacked their newest hours](charts-without-their-newest-hours.md) | Mended | `dashboard.TestLongChartsEndWithTheStepThatIsUnderWay` |
| U5 | [A dated write left parts of the page stale](the-dashboard-and-healed-windows.md) | Mended | `dashboard.TestAHealedWindowHasItsOwnCounts` |
| U6 | [Long ranges had incidents that never ended](the-dashboard-and-healed-windows.md) | Mended | `dashboard.TestAHealedWindowHasItsOwnCounts` |
| W1 | [A follower counts lines twice after a snapshot, or when an old folder returns](retries-with-no-flag.md) | In part | `faults.TestARetryIsKnownOnAnEmptyDiskAfterEightHoursAway` |
| W2 | [A numbered retry counts twice if its first try cannot be known](retries-with-no-flag.md) | In part | `faults.TestARetryIsKnownOnAnEmptyDiskAfterEightHoursAway`; `own.TestARetryCountsOnceWhereverItsFirstTryIs`, expected to fail |
| W3 | [A crash between the parts of an OTLP request counted some twice](a-crash-between-a-requests-parts.md) | Mended | `otlp.TestACrashAmidARequestThatIsLoggedInPartsDoublesNone` |
| W4 | [A repeated OTLP delta counts again after a crash that takes the log](retries-with-no-flag.md) | Open. It is flagged. | `otlp.TestADeltaThatIsRepeatedAfterTheLossOfTheLogCountsOnce`, expected to fail |
| W5 | [A window seemed too high after kills](../late-growth.md) | No bug. The checker's bound left no room for late growth. | None |
| W6 | [A final window grows](../final-from-evidence.md) | In part. It still may by a later dated write, by a node that was forgotten or unknown, or as in V8. | None |
| W7 | [A label lacked writes that had survived](a-label-that-lost-to-a-live-answer.md) | In part | `summary.TestNoReadingCountsTwiceHoweverTheViewsAreCoarsened`; `faults.TestAMinuteKeepsWhatAnAnswerCountedThoughItsRowIsLost`, expected to fail |
| W8 | [A process that reports to several agents is mostly unflagged among thousands](../one-process-on-several-agents.md) | Open | `summary.TestOneStraySenderIsFoundAmongManyProcesses`, expected to fail |
| W9 | [Minutes lacked writes while no keeper answered](keepers-behind-a-sync.md) | Mended | `rowstore.TestRowsAreReadWhileAWriteWaitsForTheDisk` |
| W10 | [Minutes that stay owed](minutes-that-stay-owed.md) | In part | `faults.TestAMinuteForWhichNothingIsDueTurnsFinal` |
| W11 | [A rule's rate is too high after late growth, and ranges omit epochs](a-rule-over-epochs-that-had-gone.md) | In part. A bare total still jumps. | `alert.TestLateGrowthRaisesNoRateAboveTheTruth` |
| W12 | [`expected` can be too low among many regions](places-that-were-expected-twice.md) | In part. Nodes that start on 25870f5 during an upgrade were not tried. | `faults.TestRandomSidesOfManySitesExpectTheFleet` |
| W13 | [`expected` can be too high](places-that-were-expected-twice.md) | In part | `faults.TestRandomSidesOfManySitesExpectTheFleet` |
| W14 | [`/v1/missing` can be short in wide fleets, and a region with no name cannot be forgotten](limits-that-had-no-test.md) | In part | `faults.TestAListSaysThatItLacksSitesThatHaveLeft`; `faults.TestASiteThatIsGoneWithItsNeighboursCanBeForgotten`, expected to fail |
| W15 | [A follower's short backlog, or an epoch's last lines, land in a later epoch](a-backlog-in-the-next-minute.md) | Mended, but for an epoch's last half second | `logfeed.TestABacklogKeepsItsOwnMinuteAndEntersNoLiveAnswer` |
| W16 | [Gauge series past a ceiling fell silent with no flag](gauge-series-past-the-ceiling.md) | In part. A small Unix buffer and a forgotten sender cannot be told. | `statsd.TestAGaugeWithSeriesThatCannotBeMissedIsFlagged` |
| W17 | [A first OTLP delta can be an old total, and mixed units add up](two-units-that-add-up.md) | Open. Both are flagged. Rejecting such deltas lost true ones. | `render.TestAMetricInTwoUnitsHasNoFigureThatMixesThem` |
| W18 | [Nodes ended on different answers beside one saved total](an-answer-that-was-not-yet-final.md) | Gone. No live answer has saved readings any more. | None |
| W19 | [A restart keeps a new Prometheus series at 0](first-samples.md) | Open | `prom.TestARestartDoesNotProlongAFirstSample`, expected to fail |
| W20 | Healthy OTLP workers with no id are flagged | Open. No new attempt. | `otlp.TestWorkersThatReportSomeTensOfMillisecondsApartAreNotFlagged`, expected to fail |
| W21 | [A drifting clock stays counted for up to three epochs](a-clock-that-crept.md) | Open. No new attempt. | `faults.TestAClockThatHasDriftedOffConfirmsNoWrite`, expected to fail |
| W22 | The documents claimed too much | Mended | `known.TestTheManualListsExactlyTheIssuesThatHaveTests` |
| L1 | [A log's position was lost in a long absence](a-position-lost-in-a-long-absence.md) | Mended | `faults.TestAPositionOutlastsALongAbsence` |
| L2 | [Two processes of one name both confirm writes, and the live answer has one's](../a-name-with-two-processes.md) | Open. Windows have both. | `faults.TestAProcessThatIsCutOffTakesNoEpochFromItsReplacement`, expected to fail |
| L3 | [A late row is lost if its siblings went after being summed](sums-that-outlived-their-parts.md) | Mended | `faults.TestDatedWritesReachAMinuteOfDatedWritesWhoseRowsAreLost`, `settle.TestRowsOfOneBookingCountThoughOneIsLostBeforeTheOtherLeaves` |
| L4 | [A node with late answers sends no rows for 30 s](../settling-on-busy-hosts.md) | In part. That now takes answers that are 6.5 s late, and not 3. | None |
| L5 | A change of datagram format leaves writes out of windows | Open. Format 4 has not changed since. | None |
| L6 | [Scraped and OTLP growth is lost across restarts](a-series-that-was-new-since-a-crash.md) | In part. The rest is a flagged lower bound. | `otlp.TestASeriesThatIsNewSinceACrashCountsFromZero` |
| L7 | [Counted writes go with a failed disk](writes-that-fitted-nowhere.md) | In part. A write whose only disk is lost stays lost. | `faults.TestAWriteThatFitsNowhereIsRefused` |
| L8 | [Windows lose rows past their ceilings](a-history-too-long-for-a-stop.md) | In part | `faults.TestALongHistoryIsHandedOverOrReported` |
| L9 | An overloaded stop loses a large breakdown | Open. No new attempt. | `faults.TestStrainedStopsWaitForTheLastCopiesOfLargeBreakdowns`, expected to fail |
| L10 | [An epoch's breakdown goes with its holders](limits-that-had-no-test.md) | Open. Whole minutes by region are kept. No new attempt. | `past.TestAnEpochsBreakdownOutlivesItsHolders`, expected to fail |
| L11 | [Answers lack writes when most clocks run off](../counting-clocks.md) | Open. No new attempt. | `faults.TestAnswersHaveEachWriteWhileMostClocksRunOff`, expected to fail |
| L12 | [A follower or StatsD leaves lines out, flagged](../which-bytes-are-unread.md) | In part | `follow.TestAFollowerMayStartInsideACopytruncateOfAnUnreadLog` |
| L13 | [Alerts past their ceilings](alerts-past-their-ceilings.md) | A limit | `alert.TestEachSetOfRulesHasASenderInALargeFleet`, expected to fail |
| C1 | [Memory passes 128 MB](copies-of-large-rows.md) | In part | `peerstat.TestEveryLoadAtOnceExhaustsNothing` |
| C2 | [Schedules at 60% loss take minutes to simulate](wakes-at-heavy-loss.md) | In part | `sim.TestHeavyLossWakesNodesSeldom` |
| C3 | A recorded datagram is taken again after a restart or a clock step | Open. A fix needs a new format, or a wait at every start. | `link.TestANewProcessTakesNothingFromAClockThatIsAhead`, expected to fail |
| C4 | [Slow stops on busy hosts](slow-stops-on-busy-hosts.md) | In part | `faults.TestWindowsOutliveADeployAndAScaleInOnBusyHosts`; `faults.TestAStopOnBusyHostsTakesAtMostTwiceAsLong`, expected to fail |
| C5 | Traffic storms on slow links, and the cost of unread series | Open. No new attempt. | `faults.TestManyStripesRaiseNoStormWhenTheTreeFails`, expected to fail |
| C6 | [An idle agent takes over 20 MB](limits-that-had-no-test.md) | Not mended. The aim is now private memory. | `endtoend.TestAnIdleAgentHasUnder8MBOfPrivateMemory` |
| C7 | Key holders are trusted, StatsD has no authentication, and the log is not encrypted | By design | None |
| T1 | [A deploy on saturated hosts](a-deploy-on-saturated-hosts.md) | Open | `faults.TestADeployOnSaturatedHostsLosesNoReading`, expected to fail |
| T2 | [A scale-in on busy hosts](a-scale-in-on-busy-hosts.md) | Open | `faults.TestEveryScaleInOnBusyHostsKeepsTheClosedEpoch`, expected to fail |
| T3 | [A stall of 200,000 nodes has not been run](../the-mass-stall.md) | Open. One of 100,000 was whole. | None |
| T4 | [10,000 regions overload the root](../thousands-of-sites.md) | Open. No new attempt. | None |
| T5 | [Overload leaves nodes out](the-starved-days-spike.md) | Open | `faults.TestTheEpochOfASpikeEndsWhole`, expected to fail |
| T6 | [Overloaded hosts do not heal in two minutes](../settling-on-busy-hosts.md) | Open | `faults.TestWindowsAreReadTwoMinutesAfterCrashesOnASaturatedHost`, expected to fail |
| T7 | [A crash just after a close leaves a node in the headline alone](stripes-close-with-the-headline.md) | Open. No new attempt. | `faults.TestStripesLeaveANodeWithItsHeadlineThoughDatagramsAreLost`, expected to fail |
| T8 | Slow chains, and halves that share a slow link, end short | Open. No new attempt. | `faults.TestBothHalvesOfASlowTreeAreCounted`, expected to fail |
| T9 | Stars with a slow or late hub end short | Open. No new attempt. | `faults.TestEveryStarThatTurnsSlowKeepsAWholeStripe`, expected to fail |
| T10 | [Slow links pass for a queue](a-maker-with-no-way-out.md) | In part | `faults.TestAStripeTakesTheWayOutThatItsHeadlineFound`; `faults.TestTheStripeOfAHeadlinesMakerFindsItsOneLink`, expected to fail |
| T11 | A latecomer is left out behind slow links | Open. No new attempt. | `faults.TestALatecomerIsCountedThoughOthersRevisedASlowRootsTotal`, expected to fail |
| T12 | A restarted node with one contact misses an extra epoch | Mended | `faults.TestARestartedNodeFindsTheOneContactThatItReaches` |
| T13 | Epochs of 1 s cannot go round a fault | Open. No new attempt. | `faults.TestTheLongestChainCountsEveryNodeOfAShortEpoch`, expected to fail |
| T14 | [Narrow links and deep queues drop nodes](queues-and-narrow-links.md) | Open | `faults.TestADeepQueueLeavesNobodyOut`, expected to fail |
| T15 | [Reads fail along chains, or behind a NAT that changes ports](a-giver-that-was-asked-too-late.md) | In part | `bench.TestAScheduleThatOnceLostAKeepersReply`; `faults.TestLabelledMetricsAreReadByRegionAlongAChain`, expected to fail |
| T16 | [A side behind a restarted carrier](a-side-behind-a-restarted-carrier.md) | Mended | `faults.TestRestartedCarriersBringNoLatecomersIn` |
| T17 | [After a pause, a stream's last event may not be final](a-missed-epoch-that-is-told-once.md) | Mended | `httpapi.TestAMissedEpochIsToldOnceItCanBeFetched` |
| F1 | [A test of a deploy on busy hosts fails in some draws](slow-stops-on-busy-hosts.md) | Mended: 34 draws of 34 pass | `faults.TestWindowsOutliveADeployAndAScaleInOnBusyHosts` |
| F2 | [A test of memory failed in one run of eight](memory-of-large-rows.md) | In part | `peerstat.TestWindowsOverNewSeriesExhaustNothing` |
| F3 | [A test of a lone survivor fails in one draw of 60](untraced-under-overload.md) | Open | `faults.TestALoneSurvivorThatIsBackWithinHalfAnEpochTakesTheReadings` |
| F4 | [A peer that had exited was awaited for 3 s](slow-stops-on-busy-hosts.md) | Mended | `faults.TestAFleetThatStopsWithinAMomentWaitsForNobody` |
| F5 | [A test excused a short stripe](a-maker-with-no-way-out.md) | Mended | `faults.TestAStripeTakesTheWayOutThatItsHeadlineFound` |
| F6 | Three failures vanished untraced | Open. No new attempt. | None |
| F7 | [The simulator excuses starved epochs, clones and clocks over 125 ms off](../checker.md) | Open. No new attempt. | None |
| F8 | [The audit excuses busy hosts, and skips some inputs](../black-box-audit.md) | Open. No new attempt. | None |
| X1 | [Seeds restart inside a cut on empty disks, and say `converged`](../what-no-design-can-tell.md) | Impossible | None |
| X2 | [An unheard restart passes for a scale-in](one-reply-signs-on-and-off.md). [A stop that was heard, and got no reply](a-stop-that-got-no-reply.md) | In part. Such nodes confirm no writes. | `faults.TestASiteThatHeardNothingAtItsStopTakesNoWriteInACut`; `faults.TestASiteThatStoppedOnAReadOnlyDiskTakesNoWriteInACut`, expected to fail |
| X3 | [A node on an empty disk is expected twice while its names are out of reach](../what-no-design-can-tell.md) | Impossible | None |
| X4 | [The last nodes stop, and their folders are deleted](../what-no-design-can-tell.md) | Impossible | None |
| X5 | [A lost part of a delta report looks idle](../what-no-design-can-tell.md) | Impossible | None |
| X6 | [Equal deltas were both confirmed](equal-deltas-that-were-confirmed.md) | Mended | `otlp.TestAnEqualDeltaIsRejectedUnlessItIsSurelyARetry` |
| X7 | [An OTLP restart with no id loses growth, flagged](../what-no-design-can-tell.md) | Impossible | None |
| X8 | [A sender's clock stepped back, and epochs were too high](a-senders-clock-that-stepped-back.md) | In part | `otlp.TestFaultsGiveNoWrongFigureAndLoseNothingAcknowledged`; `otlp.TestRareSchedulesOfFaultsRaiseNoEpoch`, expected to fail |
| X9 | [A change of region that is undone reads a log again](a-move-that-is-undone.md) | In part | `own.TestAPositionIsNotGivenOnceAnotherIDHasReadOn`; the rest is a limit: `own.TestAPositionIsNotGivenOnceAnotherIDHasReadOnWithoutTheFolder` |
| X10 | [A second Prometheus misses a first burst](first-samples.md) | Impossible | None |
| X11 | [An old total counts as growth](a-first-rise-from-zero.md) | In part. A small one cannot be told. | `otlp.TestAFirstRiseFromZeroCountsOrIsRejected` |
| X12 | [Workers that share an address look like one](../what-no-design-can-tell.md) | Impossible | None |
| X13 | [Input that no agent sees](../what-no-design-can-tell.md) | Impossible | None |
| X14 | [Isolated agents share a wrong clock](../what-no-design-can-tell.md) | Impossible | None |
|  | [A recorder's backlog outlasted its promise](a-backlog-that-outlasted-its-promise.md) | Mended | `recorder.TestABacklogIsPromisedInEachEpochOfItsDrain` |
|  | [One bad name flagged all of a recorder's metrics](a-bad-name-in-a-large-batch.md) | Mended | `recorder.TestABadNameIsJoinedToNoOtherMetric` |
|  | [A final breakdown was ahead of the final total](a-breakdown-ahead-of-its-total.md) | Mended | `body.TestRegionsMatchTheFleetOnlyIfTheyHoldTheSame` |
|  | [A busy reader of many regions](a-busy-reader-of-many-regions.md) | Mended | `faults.TestABusyNodeReadsAMinuteOfSeventyRegions` |
|  | [A restart on a full disk left later minutes owed](a-clean-restart-on-a-full-disk.md) | Mended | `faults.TestLaterMinutesAreFinalAfterCleanRestartsOnAFullDisk` |
|  | [A clean restart of the slow node resolved its alert](a-clean-restart-resolved-an-alert.md) | Mended | `alert.TestACleanRestartOfTheSlowNodeResolvesNothing` |
|  | [A crash in a process's first epoch left later minutes owed](a-crash-before-the-first-close.md) | Mended | `faults.TestAProcessThatCrashesInItsFirstEpochLeavesNothingOwed` |
|  | [A crash in a fleet's first seconds held up its feeders for two minutes](a-crash-in-a-fleets-first-seconds.md) | Mended | `peerstat.TestAnOTLPSenderIsStillMissedAfterACrash` |
|  | [A damaged snapshot and a second start](a-damaged-snapshot-and-a-second-start.md) | Mended | `own.TestADamagedFileDoublesNoWriteAndTakesNoneFromKeepers` |
|  | [A dated write in an agent's first epoch gave no warning](a-dated-write-in-an-agents-first-epoch.md) | Mended | `faults.TestADatedWriteInAnEpochThatItsNodeSitsOutIsKnownToTheFleet` |
|  | [A difference was empty in a young fleet](a-difference-in-a-young-fleet.md) | Mended | `promquery.TestADifferenceCountsFromZeroInAFleetThatIsYoungerThanItsOffset` |
|  | [A false alarm at the ceiling](a-false-alarm-at-the-ceiling.md) | Mended | `settle.TestAStopReportsEvictedRowsOnlyIfTheirTakerHasLessRoom` |
|  | [A healthy fleet refused every write after a deploy](a-fleet-that-never-rejoined.md) | Mended | `faults.TestAFleetUnderItsStatedSizeTakesWritesThroughADeploy` |
|  | [`forget` left the debts of a name's earlier disks](a-forget-that-missed-an-older-disk.md) | Mended | `faults.TestForgettingANameEndsTheClaimsOfASuccessorThatHasGone` |
|  | [For half of all names, a forgotten machine was awaited again](a-forgotten-machine-awaited-again.md) | Mended | `faults.TestAForgottenProcessIsNotAwaitedAgainAfterItsSuccessorMoves` |
|  | [A forgotten node's last answer kept its minute owed](a-forgotten-nodes-last-answer.md) | Mended | `faults.TestAMinuteWhoseAnswersCountedAForgottenNodeTurnsFinal` |
|  | [A gauge that spoiled all promises](a-gauge-that-spoiled-all-promises.md) | Mended | `recorder.TestAGaugeThatWasNeverSentIsNotPromised` |
|  | [A layer that came back](a-layer-that-came-back.md) | Mended | `faults.TestManySeriesCrossTheLongestSlowChain` |
|  | [A leave that a revision undid](a-leave-that-a-revision-undid.md) | Mended | `faults.TestAListSaysThatItLacksSitesThatHaveLeft` |
|  | [A list behind dead contacts](a-list-behind-dead-contacts.md) | Mended | `faults.TestMissingSitesAreNamed` |
|  | [A log was known by its header alone](a-log-known-by-its-header.md) | Mended | `follow.TestALogIsNotKnownByItsHeaderAlone` |
|  | [A slow service that stopped answering resolved its alert](a-lost-feeder-resolved-an-alert.md) | Mended | `alert.TestALostFeederResolvesNothingUnlessOneWasLostAllAlong` |
|  | [A minute warned of several agents for a sender that had one](a-mark-in-the-wrong-epoch.md) | Mended | `otlp.TestASendersMarksCannotSlipIntoTheNextEpoch` |
|  | [A memo that could not be read](a-memo-that-could-not-be-read.md) | Mended | `otlp.TestAMemoHoldsAHistogramOfAnyWidth` |
|  | [A move that paid a dead node's debt](a-move-that-paid-a-dead-nodes-debt.md) | In part | `faults.TestAChangeOfRegionPaysNoDebtOfADeadNode`; `faults.TestTheMinuteInWhichAWholeFleetChangesItsRegionsTurnsFinal`, expected to fail |
|  | [A neighbour's late knock put off the seed's trial](a-neighbours-late-knock.md) | Mended | `peerstat.TestANeighboursKnockDoesNotMakeAPrivateAddressReachable` |
|  | [A new log with the old one's inode passed for a truncation](a-new-log-with-the-old-inode.md) | Mended | `follow.TestALogWithTheOldInodeIsDoubtedUnlessItWasBornAfterTheCopy` |
|  | [A new node waited two minutes for a predecessor that was itself](a-new-node-that-awaited-itself.md) | Mended | `faults.TestANewNodeAwaitsNoPredecessor` |
|  | [A page fault on a hung disk stopped the whole agent](a-page-fault-on-a-hung-disk.md) | Mended | `rowstore.TestRowsAreReadBySystemCalls` |
|  | [A page of large live rows](a-page-of-large-live-rows.md) | Mended | `past.TestAnEpochIsReadFromItsLiveRowsThoughItsNeighboursFillAMessage` |
|  | [A panic in a rule would have ended the agent](a-panic-in-a-rule.md) | Mended | `alert.TestAPanicInARuleIsItsError` |
|  | [A pipe that ended during a check](a-pipe-that-ended-during-a-check.md) | Mended | `endtoend.TestAFollowerFailsIfItsAgentEndedWithLinesInHand` |
|  | [A quick key rotation and a crash orphaned the write log](a-quick-key-rotation-and-a-crash.md) | Mended | `agent.TestAReloadDoesNotLeaveTheLogsKeysToTheNextWrite` |
|  | [A reader missed an epoch after a scale-in](a-reader-that-missed-an-epoch.md) | Mended | `faults.TestReadersOfSeriesRecoverFromADeployOnBusyHosts` |
|  | [A recorder with 2,000 gauges reported a quarter of them](a-recorder-with-many-gauges.md) | Mended | `recorder.TestThousandsOfGaugesTakeAFewRequests` |
|  | [A refused write of a new name left no sign](a-refused-name-that-was-new.md) | Open | `summary.TestARefusedNameThatIsNewFlagsTheNode`, expected to fail |
|  | [A region that was forgotten after a deploy stayed owed](a-region-forgotten-after-a-deploy.md) | Mended | `faults.TestADatedWriteKeepsItsRegionsName` |
|  | [A rename dropped every position](a-rename-dropped-positions.md) | In part | `own.TestAPositionOutlastsARenameButIsNotGivenToAClone`; the rest is a limit: `own.TestAPositionOutlastsARenameAcrossARebootInAContainer` |
|  | [A restart just before a heal](a-restart-just-before-a-heal.md) | Mended | `faults.TestASiteThatRestartsJustBeforeAHealCallsNoStaleMinuteFinal` |
|  | [A restart while the clocks were ahead](a-restart-while-the-clocks-were-ahead.md) | Mended | `settle.TestTheHistoryOutlastsARestartAfterABackfillByWrongClocks`, `settle.TestTheHistoryOutlastsNewDisksWhileTheClocksAreWrong` |
|  | [A restore on new addresses had no final minute](a-restore-on-new-addresses.md) | Mended | `faults.TestAFleetThatIsRestoredElsewhereAwaitsItsOriginalsUntilAnOperatorVouches` |
|  | [A return that paid a dead node's debt](a-return-that-paid-a-dead-nodes-debt.md) | Mended | `faults.TestNodesThatAreBackAfterHoursPayNoDebtOfANewcomer` |
|  | [A rollback after a crash lacks the crash's log](a-rollback-after-a-crash.md) | Mended | `peerstat.TestLoggedWritesOutlastACrashAndARollbackToe10c37fd` |
|  | [A rollout went on past agents that refused writes](a-rollout-past-agents-that-refused-writes.md) | Mended | `agent.TestAgentsThatRefuseWritesStopARollout` |
|  | [A key rotation on a full disk orphaned the history](a-rotation-on-a-full-disk.md) | Mended | `agent.TestTheSavedHistoryFollowsAKeyThatCameWhileTheDiskFailed` |
|  | [A writer stayed with a rotation that no follower had seen as the log](a-rotation-that-was-still-held.md) | Mended | `follow.TestAWriterMayStayWithARotationThatNoFollowerSawAsTheLog` |
|  | [A seed that could not knock](a-seed-that-could-not-knock.md) | Mended | `agent.TestNoWelcomeGoesWithoutAKnockThatFoundNoDescriptor` |
|  | [A sender's own cut raised a page for the majority](a-senders-own-cut-that-paged.md) | Mended | `alert.TestABreakStartsForOverWhileASenderLeavesTheRuleToOthers` |
|  | [A side that had missed the newcomers](a-side-that-missed-the-newcomers.md) | Mended | None |
|  | [One side's answers replaced a final minute](a-side-that-replaced-a-final-minute.md) | Mended | `faults.TestAFinalMinuteKeepsItsWritesWhenBusierForgottenNodesReturn` |
|  | [A snapshot that was restored inside a cut doubled lines with no flag](a-snapshot-that-was-believed-in-a-cut.md) | Mended | `own.TestASnapshotThatWasBelievedInsideACutIsFlaggedOnceThatHeals` |
|  | [A stale position behind a memo](a-stale-position-behind-a-memo.md) | Mended | `own.TestALogIsKnownToBeBehindWhicheverFileMeetsTheFullDiskFirst` |
|  | [The demo blamed its agents for its own stall](a-stalled-demo.md) | Mended | `demo.TestAStallExcusesNoWrongAnswer` |
|  | [A follower that had read everything said that it had left lines](a-stop-at-the-end-of-a-backlog.md) | Mended | `logfeed.TestAnOldBacklogOnlySettlesAtItsOwnTimeOrFlagged` |
|  | [A stop on a slow disk](a-stop-on-a-slow-disk.md) | Mended | `peerstat.TestAScaleInLosesNoReadingAndEndsConverged` |
|  | [Minutes were owed for a node that had stopped just before a blackout](a-stop-that-a-blackout-erased.md) | Mended | `faults.TestMinutesAreFinalAfterAStopAndThenABlackout` |
|  | [A stop that waited for a refused minute](a-stop-that-waited-for-a-refused-minute.md) | Mended | `settle.TestABusyHostStopsOnceAPeerHasTheHourOfAnOldMinute` |
|  | [A stop with no taker](a-stop-with-no-taker.md) | Mended | `check.TestNodesThatKnowTheirDisksGoEraseNoRows` |
|  | [A strained node behind a slow link offered nothing](a-strained-node-behind-a-slow-link.md) | Mended | `sim.TestNodesThatTakeDatagramsInBatchesKeepEveryPromise` |
|  | [A total that was absent across a crash](a-total-that-was-absent-across-a-crash.md) | Mended | `otlp.TestATotalThatIsAbsentAcrossACrashIsNotNew` |
|  | [A wide histogram in the log](a-wide-histogram-in-the-log.md) | Mended | `summary.TestLoggedBatchesGiveTheSameSummary` |
|  | [Absences from a clock that was ahead](absences-from-a-clock-that-was-ahead.md) | In part | `faults.TestACutOffNodeIsOwedAfterAllClocksHaveBeenAhead`; `faults.TestACutOffNodeIsOwedInTheMinuteThatTheClocksComeBackTo` |
|  | [An alert that a forgotten node held](an-alert-held-by-a-forgotten-node.md) | Mended | `alert.TestANodeThatIsNoLongerExpectedIsNotLostFromARange` |
|  | [An `@` inside a subquery was read at a wrong time](an-at-inside-a-subquery.md) | Mended | `promquery.TestAnAtThatTheEngineWouldMisplaceIsRefused` |
|  | [Nodes awaited themselves after a change of epoch length](an-epoch-length-that-was-undone.md) | Mended | `faults.TestAFleetWithANewEpochLengthOwesNothing` |
|  | [An hour that expired early](an-hour-that-expired-early.md) | Mended | `faults.TestAMinuteIsBackAfterAllClocksHaveBeenAhead` |
|  | [An incident led to the minute before it](an-incident-that-led-to-the-minute-before.md) | Mended | `dashboard.TestAnIncidentSinceTheLastStepLeadsToItsOwnEpoch` |
|  | [Any read of an old window was final](an-old-window-was-always-final.md) | Mended | `faults.TestStandInsForKeepersProveNothing` |
|  | [An old write that left after its number](an-old-write-that-left-after-its-number.md) | Mended | `faults.TestAWriteOfAnyAgeLeavesItsNodeAtTheClose` |
|  | [An upgrade on empty disks awaited a process that had stopped](an-upgrade-that-awaited-its-predecessor.md) | Mended | `own.TestAPredecessorOfTheLastReleaseIsAwaitedOnlyIfItDidNotStop` |
|  | [A data directory that could not be listed gave another fleet's rows](another-fleets-rows.md) | Mended | `agent.TestADataDirectoryThatCouldNotBeReadGivesNoOtherFleetsFolders` |
|  | [Copies that filled a narrow link](copies-that-filled-a-narrow-link.md) | Mended | `faults.TestNarrowLinksMakeAnswersLateAndNodesSendNoMore` |
|  | [The dashboard inside a cut, and what it keeps fresh](dashboard-in-a-cut.md) | Mended | None |
|  | [A minute from live answers lacked its dated writes](dated-writes-behind-live-answers.md) | Mended | `past.TestAMinuteWhoseAnswersCountMoreKeepsItsDatedWrites` |
|  | [A node on an empty disk spent most of a core on its own loop](endings-sorted-at-every-step.md) | Mended | `own.TestRowsOfDatedWritesLeaveNoEndingsToSort` |
|  | [Damage to idle epochs took the intact writes after them](entries-after-damaged-checkpoints.md) | Mended | `own.TestWritesOutlastDamageToTheIdleEpochsBeforeThem` |
|  | [Feeders held up after a clean restart](feeders-held-up-after-a-clean-restart.md) | Mended | `roster.TestMissedTotalsCastNoDoubtOnWhatRanBeforeTheProcess` |
|  | [Both sides of a cut called a minute final](final-on-both-sides-of-a-cut.md) | In part | `faults.TestBothSidesOfACutAgreeOnAFinalMinute`; `faults.TestAFinalMinuteDoesNotShrinkAsACutBegins`, expected to fail |
|  | [A cut of all links starts `for` over](for-through-a-cut-of-all-links.md) | Open | `alert.TestACutOfAllLinksDoesNotStartForOver`, expected to fail |
|  | [A node that was forgotten by count stayed owed](forgotten-by-count-and-still-owed.md) | Mended | `faults.TestANodeForgottenByCountOwesNothingThoughItsNameIsReusedAtOnce` |
|  | [Formats that had drifted from e10c37fd](formats-that-had-drifted.md) | Mended | `own.TestTheRowsInALogOfe10c37fdOpenWhole` |
|  | [Four leads on windows](four-leads-on-windows.md) | Mended | `faults.TestNoMinuteIsFinalWhileANodeThatStoppedInALongCutDelivers` |
|  | [Many scraped or OTLP series lost their fractions](fractions-of-many-scraped-series.md) | Mended | `growth.TestTheFractionsOfManySeriesAreCarriedOrFlagged` |
|  | [Garbage outran the collector](garbage-outran-the-collector.md) | Mended | `peerstat.TestWindowsOverNewSeriesExhaustNothing` |
|  | [Jitter was taken for overload](jitter-taken-for-overload.md) | Mended | `faults.TestAScaleInOnIdleHostsDoesNotWaitForAFarClose` |
|  | [Keepers that had gone](keepers-that-had-gone.md) | Mended | `faults.TestBusyHostsSettleWithoutKeepersThatHaveGone` |
|  | [Keepers that relied on each other](keepers-that-relied-on-each-other.md) | Mended | `settle.TestKeepersThatStopOnBusyHostsDoNotRelyOnEachOther` |
|  | [Late growth raised a rule's rate](late-growth-in-a-rules-rate.md) | Mended | `alert.TestLateGrowthRaisesNoRateAboveTheTruth`; `alert.TestLateGrowthRaisesNoRateWhoeverElseIsFlagged` |
|  | [The memory of stalled senders](memory-of-stalled-senders.md) | Mended | `budget.TestABodyThatStallsTakesOnlyTheMemoryOfWhatCame` |
|  | [Later minutes stayed owed after most disks were lost at once](namesakes-whose-seats-were-lost.md) | Open | `faults.TestLaterMinutesAreFinalAfterMostDisksAreLostAtOnce`, expected to fail |
|  | [A crash forgot numbers that had no gap](numbers-that-alternate-between-rows.md) | Mended | `own.TestNumbersThatAlternateBetweenRowsOutlastACrash` |
|  | [A feeder's numbers outran its writes](numbers-that-outran-their-writes.md) | Mended | `own.TestADatedWriteIsADuplicateOnlyIfItsRowHasLeft` |
|  | [Old minutes on a full disk](old-minutes-on-a-full-disk.md) | Mended | `settle.TestAFullDiskShedsAnOldMinuteWithItsHour` |
|  | [Old minutes that crowded out the history](old-minutes-that-crowded-out-the-history.md) | Mended | `settle.TestAnOldMinuteIsTakenWithItsHour` |
|  | [After hours of downtime, a node's last minutes stayed untaken](old-minutes-that-were-never-taken.md) | Mended | `settle.TestTheLastMinuteOfAFleetThatWasDownForHoursIsTaken` |
|  | [One hung disk took the history from every node](one-hung-disk-took-the-history.md) | Mended | `settle.TestAKeeperWhoseDiskHangsLeavesReadsToTheOthers` |
|  | [Owed after a boot in 1970](owed-after-a-boot-in-1970.md) | Mended | `faults.TestMinutesAreFinalAfterABootWithClocksWeeksBehind` |
|  | [Reports that waited out an outage landed in one minute](reports-that-waited-out-an-outage.md) | Mended | `otlp.TestReportsThatWaitedOutAnOutageReachTheirOwnMinutes` |
|  | [Requests that a peer took along](requests-that-a-peer-took-along.md) | Mended | `audit.TestSettlingAuditOfStops` |
|  | [Alerts were resolved on figures that lacked their nodes](resolved-on-a-range-that-lacked-nodes.md) | Mended | `alert.TestARestartResolvesNoRuleThatReadsItLater` |
|  | [Retries after a damaged log](retries-after-a-damaged-log.md) | Mended | `own.TestAfterDamageNoRetryOfALostWriteIsADuplicateAndNoneCountsTwice` |
|  | [Rows were forgotten for want of descriptors](rows-forgotten-for-want-of-descriptors.md) | In part | `settle.TestRowsThatNoKeeperCanReadAreNotTakenForAbsent` |
|  | [Simulated runs that did not repeat](runs-that-did-not-repeat.md) | Mended | `faults.TestReadersOfSeriesRecoverFromADeployOnBusyHosts` |
|  | [Seeds that passed for a new fleet](seeds-that-passed-for-a-new-fleet.md) | Mended | None |
|  | [Stripes inside a cut](stripes-inside-a-cut.md) | Mended | `dashboard.TestAPageOpenedInsideACut` |
|  | [Keeping stripes through a deploy](stripes-through-a-deploy.md) | Mended | None |
|  | [Why the demo failed when it was ended](the-demo-and-sigterm.md) | Mended | None |
|  | [The demo called its start broken](the-demo-called-a-start-broken.md) | Mended | None |
|  | [The feeders of e10c37fd could not be read](the-last-releases-feeders-were-unreadable.md) | Mended | `own.TestTheTableAndTheMarksOfTheLastReleaseAreRead` |
|  | [Two checks that failed by chance](two-checks-that-failed-by-chance.md) | Mended | `judge.TestAWindowMayGainOnlyAFinalAnswerThatAPeerGave` |
|  | [Two keepers that had left](two-keepers-that-had-left.md) | Mended | `settle.TestAnEmptyShelfIsReadThoughAKeeperAndItsStandInsHaveGone` |
|  | [Two leads on connectors](two-leads-on-connectors.md) | Mended | `promquery.TestAQueryOfTheNewestMinutesWarnsOfDatedWrites` |
|  | [An alert ended when two nodes changed places](two-nodes-that-changed-places.md) | Mended | `alert.TestNodesThatChangePlacesInOneEpochResolveNothing` |
|  | [Two tests that needed an idle host](two-tests-that-needed-an-idle-host.md) | Mended | `endtoend.TestAFollowerFailsIfItsAgentEndedWithLinesInHand` |
|  | [Unsent rows that no mark names](unsent-rows-that-no-mark-names.md) | In part | `own.TestADatedWriteOfARecoveredLogIsADuplicateOnlyIfItsRowHasLeft`; `own.TestAnUndatedWriteIsADuplicateOnlyIfItsRowHasLeft` |
|  | [Rows stayed untaken after a long outage](untaken-after-a-long-outage.md) | Mended | `faults.TestNoRowStaysUntakenAfterAnOutageOfTwelveDays` |
|  | [A stop's rows kept one copy](a-stop-that-left-one-copy.md) | Mended | `faults.TestTheRowsOfAScaleInOutlastOneMoreLoss`, `faults.TestAStoppedNodesLastRowOutlastsTwoDisks`, `faults.TestAMinuteTurnsFinalThoughAStopsTakersVanish` |
|  | [Two short totals that had lost nothing](writes-that-were-never-confirmed.md) | Mended | `otlp.TestADeltaWithNoStartThatMeetsACloseCountsInTheNextEpochUnflagged` |
|  | [The zone in a line's date was ignored](zones-in-a-lines-date.md) | Mended | `follow.TestADatesZoneIsObeyedInEverySpelling` |
|  | [A retry counted twice after a deploy of the keepers](a-retry-after-a-deploy-of-the-keepers.md) | Mended | `faults.TestAnOrdinaryStartHoldsUpNoNamedWrite` |
