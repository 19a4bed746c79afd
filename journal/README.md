# Journal

This folder has one file for each design decision: the problem, the options that were tried, their numbers, and the wrong guesses. Single bugs are in [bugs](bugs/README.md).
Each entry is true of the commit at which it was written. [The manual](../README.md#documentation) describes the present.

Entries keep the words of their time. The code and the manual now have these:

| In the journal | In the code |
| --- | --- |
| keeper, holder | replica |
| steward, first keeper | primary |
| stripe | series shard (`stripes` in a trace) |
| shelf | history shard, `settle.Shard` |
| slice | metric shard |
| block of the roster | roster shard |
| note of a feeder | checkpoint |
| bequest | stop checkpoint |
| memo | batch checkpoint |
| allowance | the rate limit on datagrams, in `link` |
| taker, adopter; heir | hand-over target; a candidate for one |

## Start here

These decisions shape the rest.

1. Exact sums go up a tree, and are not averaged by gossip: [engine-choice](engine-choice.md).
2. Each partial sum lists its nodes, so it can take any route: [parents-and-rolls](parents-and-rolls.md).
3. One rate limit covers every datagram, because retries once kept an overload going: [why-the-core-regressed](why-the-core-regressed.md), [one-allowance](one-allowance.md).
4. The quantile sketch proves a bound on rank: [quantile-sketch-compared](quantile-sketch-compared.md).
5. Many series go only to the nodes that read them: [series](series.md).
6. A log and a second, slow tree give windows what live answers miss: [the-write-log](the-write-log.md), [settlement](settlement.md).
7. The fleet keeps its members' names, and derives `expected` from them: [the-roster](the-roster.md).

## The engine

| File | Question |
| --- | --- |
| [why-the-core-regressed](why-the-core-regressed.md) | Why did c5aead8 collapse under a load that 49d829f carried? |
| [replacing-the-engine](replacing-the-engine.md) | Why was the engine replaced, and what did that gain and cost? |
| [dense-days](dense-days.md) | How do real agents compare with earlier commits? |
| [the-disk-at-the-close](the-disk-at-the-close.md) | Why do agents that share a host wait longer since they keep a log? |
| [a-cheaper-epoch](a-cheaper-epoch.md) | What does a calm epoch cost an agent, what does it sync, and which of that can go? |
| [parents-and-rolls](parents-and-rolls.md) | Should a node send to one parent or to several? |
| [how-rolls-travel](how-rolls-travel.md) | How does a part say who is in it, in few bytes? |
| [one-allowance](one-allowance.md) | How much may a node send when things go wrong? |
| [constant-work](constant-work.md) | Why did a crowded fleet stay overloaded, and what bounds its work? |
| [slow-hosts](slow-hosts.md) | Why did busy agents send their offers twice, and how does a slow host stop being a parent? |
| [the-busiest-node-on-rolls](the-busiest-node-on-rolls.md) | Can the busiest node be held to 100 KB, and why did latecomers take so long? |
| [stars-and-slow-paths](stars-and-slow-paths.md) | Why did stars, gateways and slow chains lose epochs? |
| [the-mass-stall](the-mass-stall.md) | Who needs which rolls, and why did a stall of 100,000 nodes end short? |
| [the-first-answer](the-first-answer.md) | How soon can an answer count every prompt node, and where did the time go? |
| [the-tail](the-tail.md) | Why did a large fleet wait 2 s for its first answer, and when may a parent be replaced at once? |
| [thousands-of-sites](thousands-of-sites.md) | How does a fleet have more regions than a node can know, and what still grows with them? |
| [zones](zones.md) | Who carries thousands of sites to the root, and what can their names do for speed? |
| [zone-sums](zone-sums.md) | What does the root of thousands of sites get and send, and where are their breakdowns kept? |
| [where-the-time-goes](where-the-time-goes.md) | In which phase do 20,000 and 200,000 real agents wait, and why are the last ones last? |
| [a-hundred-thousand-agents](a-hundred-thousand-agents.md) | Does the dense day hold at 100,000 real agents, and does it help if slow hosts step aside? |
| [the-last-dense-days](the-last-dense-days.md) | What do 20,000 and 100,000 real agents do on 0.2.0, beside earlier releases and through a cut and a power cut? |
| [twenty-thousand-agents](twenty-thousand-agents.md) | Do 20,000 real agents get their answer in 1.5 s, and on real disks? |
| [the-last-revision](the-last-revision.md) | Why did a few nodes miss an epoch's last revision on starved hosts? |
| [starved-writes-and-starts](starved-writes-and-starts.md) | Why did writes and starts fail on starved hosts, and do agents queue for a shared disk? |
| [the-full-size](the-full-size.md) | What grew faster than the fleet on the way to 200,000 nodes? |
| [format-4](format-4.md) | How can the datagram format grow without splitting a fleet again? |
| [format-5](format-5.md) | What goes into format 5, and how is a fleet upgraded to it? |
| [narrow-links-on-rolls](narrow-links-on-rolls.md) | How does a large headline cross narrow links? |
| [prompt-nodes](prompt-nodes.md) | Which node is last, and why? |
| [series-beside-the-headline](series-beside-the-headline.md) | What labelled series cost the headline |
| [the-storm](the-storm.md) | Why do 100,000 agents have a storm after their first fault? |

## The settled view

| File | Question |
| --- | --- |
| [settlement](settlement.md) | How does every logged write reach the history once, without harming the live answer? |
| [settled-windows](settled-windows.md) | How does a window know what it lacks, and when is it final? |
| [quorum](quorum.md) | Which side of a partition may do what cannot be undone? |
| [confirmed-reads](confirmed-reads.md) | Can replicas confirm a read, so that the sides of a cut agree at once? Tried, and not kept. |
| [the-ceilings-of-a-row](the-ceilings-of-a-row.md) | How does whatever is confirmed fit a stored row? |
| [one-judgement-of-whole-figures](one-judgement-of-whole-figures.md) | Where is a figure judged to be whole? |
| [final-from-evidence](final-from-evidence.md) | Why do only the processes' rows make a minute final? |
| [a-name-with-two-processes](a-name-with-two-processes.md) | Who is owed when a name is reused, and its first process may only be cut off? |
| [whom-a-window-waits-for](whom-a-window-waits-for.md) | When does the wait for a silent node end, and how does a window name it? |
| [owed-by-name](owed-by-name.md) | How does a window know that no node is missing, with no list of them? |
| [one-way-to-stop](one-way-to-stop.md) | Which of a stop's hand-overs does the log make needless, and what should a stop wait for? |
| [last-copies](last-copies.md) | When may a node give up its copy of a row? |
| [letting-go-of-a-row](letting-go-of-a-row.md) | What one rule says that a row is safe, for the log, a stop and expiry alike? |
| [where-a-sites-rows-are-kept](where-a-sites-rows-are-kept.md) | How do a small site's rows outlast the site? |
| [answers-as-rows](answers-as-rows.md) | How much of the old history could rows replace? |
| [what-a-full-store-evicts](what-a-full-store-evicts.md) | Which rows go when a store reaches its ceiling? |
| [sums-of-dated-writes](sums-of-dated-writes.md) | How does a dated write reach a minute whose rows are lost, and what does it cost? |
| [readable-history](readable-history.md) | Why could a CDN's history not be read, and what does the turn of an hour cost? |
| [quarter-hours](quarter-hours.md) | How is a day in Kolkata read from hours of UTC, and what does that cost? |
| [row-store](row-store.md) | Which library should keep settlement's rows on disk? |
| [settling-on-busy-hosts](settling-on-busy-hosts.md) | How fast may a strained node send its rows, and what should a read of them move? |
| [dormant-votes](dormant-votes.md) | Dormant votes wake only beside witnesses |
| [marks-of-dropped-rows](marks-of-dropped-rows.md) | Marks of dropped rows |
| [hours-of-a-changing-fleet](hours-of-a-changing-fleet.md) | Hours of a changing fleet |
| [large-rows](large-rows.md) | How do minutes of megabytes settle, and fit the disk? |

## Nodes and fleets

| File | Question |
| --- | --- |
| [elastic-fleet](elastic-fleet.md) | How do readings survive a stop, and how does `expected` follow a scale-in? |
| [a-part-is-not-the-whole](a-part-is-not-the-whole.md) | How does a fleet notice that it has shrunk, or that it is only a part? |
| [cold-starts](cold-starts.md) | How do three seeds welcome a whole fleet? |
| [cheap-joining](cheap-joining.md) | Why did joining take 430 datagrams, and which of them are needed? |
| [heard-but-not-counted](heard-but-not-counted.md) | How does a fleet know of nodes that no total has had? |
| [the-fleets-problems](the-fleets-problems.md) | How does any node learn all nodes' releases and problems, at no cost to a calm fleet? |
| [the-roster](the-roster.md) | Why does the fleet keep names and derive `expected`, and how is that affordable? |
| [reports-that-disagree](reports-that-disagree.md) | Which copy of the names does a maker believe, and when was that wrong? |
| [what-no-design-can-tell](what-no-design-can-tell.md) | Which faults can no design close, and what is the safe default of each? |
| [upgrading-to-format-3](upgrading-to-format-3.md) | What do the two halves of a fleet say during an upgrade or a rollback? |
| [greetings](greetings.md) | How does a node learn who holds it as a contact? |
| [addresses-and-nat](addresses-and-nat.md) | How does a node find its address, take part from behind a NAT, and get through a small MTU? |
| [splitting-the-node](splitting-the-node.md) | How were load, clocks, clones and stops taken out of one type, and how was it shown that nothing changed? |
| [timekeeper](timekeeper.md) | How does a node know that its clock is wrong? |
| [counting-clocks](counting-clocks.md) | How does it know that, when many clocks drift with it? |
| [pauses-and-late-timers](pauses-and-late-timers.md) | How does a node know that it was paused or starved, and when should it ask the time? |
| [tracing-an-epoch](tracing-an-epoch.md) | What does an agent keep for `trace` and `peers`, and how does it tell a one-way cut? |
| [keys-and-saved-state](keys-and-saved-state.md) | Whose state is on the disk, and why is no peer heard? |
| [recall](recall.md), [windows](windows.md) | Where are breakdowns, names and the history of many series kept? |
| [breakdowns-from-a-lasting-root](breakdowns-from-a-lasting-root.md) | How does a breakdown reach its holders without loading the root? |
| [series](series.md) | Who gets the figures of many series, and by what route? |
| [few-series](few-series.md) | When do labelled metrics travel in the headline? |
| [ten-times-the-series](ten-times-the-series.md) | Where do labelled metrics' bytes and time go, and how many can stay exact? |
| [erasure-coded-link](erasure-coded-link.md) | How small can an envelope be, and how does a long message cross a lossy ocean? |

## Figures

| File | Question |
| --- | --- |
| [quantile-sketch-compared](quantile-sketch-compared.md), [sketch-pruning](sketch-pruning.md) | Why not DDSketch or t-digest, and how hard is a sketch pruned? |
| [histograms](histograms.md) | How do different buckets merge? |
| [who-is-slow](who-is-slow.md) | Which values and nodes should a summary keep, so that it can say who makes up the tail? |
| [distinct-counts](distinct-counts.md) | Which HyperLogLog gives the same bytes on every node, and what does a new kind of metric take? |
| [folding](folding.md), [too-many-metrics](too-many-metrics.md) | What happens past the budgets for series and names? |
| [a-limit-for-each-metric](a-limit-for-each-metric.md) | How does a CDN's counter stay exact, and why is it not sharded by series? |
| [summary-encoding](summary-encoding.md) | How small can a summary be? |
| [one-ceiling-on-memory](one-ceiling-on-memory.md) | One ceiling on memory |

## Readings in, answers out

| File | Question |
| --- | --- |
| [wrong-figures](wrong-figures.md), [wrong-figures-checked](wrong-figures-checked.md) | Which figures were wrong at full coverage, which test holds each, and what does it show at c5aead8? |
| [confirmed-writes](confirmed-writes.md) | Which writes were confirmed and then lost, or were short and passed for whole? |
| [the-write-log](the-write-log.md) | How does a write outlast its process, and why not with a library? |
| [the-go-recorder](the-go-recorder.md) | How can a program add up its readings, and still date each and count it once? |
| [short-replies](short-replies.md) | Which replies passed for whole, when should a page hold, and what does reading cost? |
| [retries-on-another-disk](retries-on-another-disk.md) | How does an agent on an empty or old disk know a retry? |
| [one-follower-many-metrics](one-follower-many-metrics.md) | How does one log feed many metrics, also from inside the agent? |
| [log-formats](log-formats.md) | How are the lines that servers, syslog and container runtimes write taken apart? |
| [following-a-log](following-a-log.md) | How is a log followed through rotations? |
| [which-bytes-are-unread](which-bytes-are-unread.md) | How does a follower tell what it has read, whatever the files are called now? |
| [statsd-weights-and-signs](statsd-weights-and-signs.md), [statsd-at-a-million-lines](statsd-at-a-million-lines.md) | What do StatsD's rates and signs mean, and how is it read fast? |
| [running-totals](running-totals.md), [scrape-in-bounded-memory](scrape-in-bounded-memory.md) | How does a running total become an epoch's growth, in little memory? |
| [first-values](first-values.md) | When is a total's first value growth? It replaces the rule in running-totals. |
| [pacing-otlp](pacing-otlp.md) | How does OTLP work at any export interval, and through restarts and repeats? |
| [late-growth](late-growth.md) | Where does growth go that belongs to other epochs? |
| [one-series-table](one-series-table.md) | How does an input avoid reading the same labels again, and what is left? |
| [cheaper-observations](cheaper-observations.md) | What would make observations and log lines cheaper? |
| [further-speed](further-speed.md) | What did the next steps gain for graphs, inputs and the page? |
| [otlp-and-scrape-speed](otlp-and-scrape-speed.md) | Where does the CPU go in OTLP and in scrapes? |
| [grpc-and-unix-sockets](grpc-and-unix-sockets.md) | What does gRPC weigh, and how is loss seen on a Unix socket? |
| [configuration-file](configuration-file.md) | How does a file set the flags, and what may a reload change? |
| [one-process-on-several-agents](one-process-on-several-agents.md) | How does a fleet notice an OTLP process behind a load balancer? |
| [prometheus-pages](prometheus-pages.md), [dashboard](dashboard.md) | How are answers shown and alerted on? |
| [alerts-by-lot](alerts-by-lot.md) | Which nodes send alerts, and how does an alert outlive them? |
| [promql](promql.md) | How does an agent that stores no series answer PromQL? |
| [agent-runtime](agent-runtime.md), [bounded-readers](bounded-readers.md), [memory-over-an-hour](memory-over-an-hour.md) | How does an agent stay small under load? |
| [cheap-events](cheap-events.md) | Where did an agent's CPU go? It replaces agent-runtime's first choice of settings. |
| [dense-writes](dense-writes.md) | Which writes does a busy host lose, and what does an agent cost? |
| [sockets-and-specifications](sockets-and-specifications.md) | What did the code wrongly assume of its formats and sockets? |
| [fleet-wide-limits](fleet-wide-limits.md) | How is a key held to a rate or a quota with no central service? |
| [clients-that-react-to-denials](clients-that-react-to-denials.md) | How is a rate held for clients that wait or back off? |
| [a-sum-for-each-root](a-sum-for-each-root.md) | How can the use that two roots book add up? Designed, and not built. |
| [packaging](packaging.md), [kubernetes](kubernetes.md) | How is it shipped? |
| [what-tidying-can-shrink](what-tidying-can-shrink.md) | How much of the protocol is copied or dead, and why is the demo a program of its own? |

## Testing

| File | Question |
| --- | --- |
| [simulator](simulator.md), [real-processes](real-processes.md) | How is a large fleet run on one machine? |
| [a-smaller-simulator](a-smaller-simulator.md) | What does a simulated node hold, and what can nodes share? |
| [checker](checker.md), [latecomers-in-the-lab](latecomers-in-the-lab.md) | Whom does an answer count, and how is its wait measured? |
| [checking-excuses](checking-excuses.md) | When may an answer lack newcomers, or a window count a node as written off? |
| [after-the-first-fixes-of-0.2.0](after-the-first-fixes-of-0.2.0.md) | What was checked after the first fixes of 0.2.0, and what is left? |
| [scripted-faults](scripted-faults.md) | What do random schedules miss? |
| [keyed-loss](keyed-loss.md) | How can a change add datagrams without redrawing every loss, and what do pinned seeds guard? |
| [quick-tests](quick-tests.md) | Which tests run in five minutes, and why is there one launcher? |
| [stalled-tests](stalled-tests.md) | How do tests of real agents bear a stall, and which can still fail by chance? |
| [ci-side-by-side](ci-side-by-side.md) | Where does CI's time go, and which checks get cores of their own? |
| [measuring-0.2.0](measuring-0.2.0.md) | Which runs are behind the performance page? |
| [black-box-audit](black-box-audit.md) | Do the promises hold when checked from outside? |
| [the-dense-day](the-dense-day.md) | A storm in the simulator |

## Earlier engines

These are about c5aead8 or earlier. The engines that they describe no longer ship, but the reasons for clusters, and against averaging, still hold.
Any other entry that speaks of carriers' seats, manifests or enlisting is of that time too.

| File | Question |
| --- | --- |
| [baseline](baseline.md), [averaging-design](averaging-design.md), [averaging-failures](averaging-failures.md) | How far does push-sum go, and where does it fail? |
| [free-coalescence](free-coalescence.md) | Why are clusters id prefixes? |
| [every-level](every-level.md), [carriers](carriers.md) | Should every node work at every level, or a few drawn by lot? |
| [engine-choice](engine-choice.md) | Which of the first engines shipped? |
| [revisions](revisions.md), [old-engine](old-engine.md) | How did the engine of 49d829f, whose totals could only be replaced, take latecomers, and what did it measure? |
| [totals-that-only-grow](totals-that-only-grow.md) | How did the engine of c5aead8 add a latecomer to a total, exactly once? |
| [the-busiest-node](the-busiest-node.md) | Why did one node send 600 KB, and where did the long tails come from? |
| [congestion](congestion.md), [overload-and-narrow-links](overload-and-narrow-links.md) | Why did a busy host or a narrow link make the protocol collapse? |
