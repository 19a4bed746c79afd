# How often the known issues showed

The manual's [table](../../docs/known-issues.md) gives each open fault's trigger, effect and remedy. This is the evidence behind its rows, as of bf50cd41. Some may have been mended since.

## Wrong answers

- **A flagged epoch of OTLP can be too high.** That takes two rare events together, such as a step of the sender's clock just as its traffic moves to a new series. Two random schedules of 21,000 showed it, by 6 and 18%. Their totals were right.
- **A node that has left can count as written off.** If all other nodes crash within about a minute, they may forget that it left. In an `--ephemeral` fleet it then ages out, and windows of that time have `written_off: 1`. They have all its writes.

## Late or short answers

- **A fast deploy on saturated hosts leaves nodes out of answers.** Restarts take CPU, and on hosts that have none to spare, readings may miss their epoch, labelled ones first. Stops then [take over 3 s](slow-stops-on-busy-hosts.md), and reads of labelled metrics fail. That was so when [160 labelled agents on three cores](a-deploy-on-saturated-hosts.md) all restarted within 45 s. The answers state their `counted`, and windows get the writes once there is CPU for it. Pace a deploy by `/readyz`.
- **Some nodes miss the last answer of an epoch in which hosts starve.** On the [starved day](../../docs/contributing/lab.md#starved-hosts) that is about 6 of 624. Writes leave their nodes meanwhile, which [takes some of the CPU](the-starved-days-spike.md). Later epochs are whole.
- **A saturated host among healthy ones can be left out for over a minute after a start.** On the [unequal day](../../docs/contributing/lab.md#standard-days), 1 fleet of 16 still had a node on a short answer in epoch 6, and most had some in the first four epochs. [Settlement and healthy peers](../constant-work.md#what-is-left) take much of its CPU. `counted` says so. Start such a host's agents in batches.
- **A crowd that starts on slow hosts can miss its first answers.** When 1,500 simulated nodes start at once at 10% loss, and each node and seed takes only 200 datagrams a second, all have joined by 25 s. But the first trees overload their roots, so epoch 2 was whole in only three fleets of eight. The others lacked from a few nodes to over a third. Some nodes can end it on another answer. Start such a fleet in batches.
- **Windows can be unreadable on hosts that stay saturated.** With 59 simulated nodes on one core and epochs of 4 s, reads took 5 to 30 s two minutes after a mass crash, and three of eight ended in an error. One of 1,000 random schedules showed it. Give the agents more CPU or longer epochs.
- **A minute can stay owed though nothing more is due.** It then turns `final` only after eight days. That happens to the minute in which whole regions crash, if rows that a live answer counted are lost with all their keepers, even after `peerstat forget --region`. It happens to the outage of a fleet that stops as a whole, and starts with new names of regions, or with all its clocks weeks behind.
- **A window from before a fleet began on e10c37fd is final only after eight days.** That release's rows do not say which epoch was the fleet's first, so the time before it looks like an outage whose rows have yet to come. The figures are right. Begin the window at the fleet's first whole minute.
- **A large scale-in on overloaded hosts can leave nodes out of that epoch.** If most of a fleet stops near a close, at 10% loss and with no CPU to spare, the hand-overs can keep the totals from being made in time. When three quarters of 96 nodes stopped, the answer or its labelled metrics were short in about one simulated fleet in fifty. With half, none of 100 was. With 56 real agents on one core, 2 such stops of 5 left every answer far short. `counted` says so, and windows have the writes. Stop nodes in batches.
- **A stop on an overloaded host can lose a large breakdown of one epoch.** It gives those of over 256 KB under 4 s to reach a peer, and may be their only holder. `by=region` of that epoch's labelled metrics then fails. Its totals, and whole minutes by region, are kept.
- **An agent that is replaced while it is cut off can displace its replacement from an answer.** It cannot tell the cut from one in which nobody took its name, so both confirm writes. If the cut heals in time the answer has only the older's, and is `incomplete`. Windows have both. With epochs under 10 s, a pause of under a second on a starved host can do the same. End an agent before you reuse its name.
- **A crash just after a close can leave a node in the headline alone.** Its [stripes](../../docs/contributing/design.md#labelled-series) take a few round trips longer to be passed on, and 0.3 s more on an overloaded host. Those metrics state their own `counted`. Windows get them when the node is back with its log.
- **Healthy OTLP workers with no id can stay flagged.** It takes workers that share a resource, report deltas some tens of milliseconds apart, and send different series from report to report, each starting at its first measurement. In a model of such pools, 38 of 150 ended flagged. Workers whose deltas have the very same dates are flagged on and off if one series is rare. A gauge that skips reports flags all of a pool's metrics whenever it returns in a report that shares no series of deltas with the worker's last. After a worker of deltas is replaced, the pool's observable gauges stay flagged for about five minutes. The figures are right. Give each process a `service.instance.id`.
- **A restart can keep a new series at 0 for two more minutes.** The wait for a series' [first sample](../../docs/prometheus.md#totals) begins again at each restart of the agent. That shows if a Prometheus has gone, or keeps no connection open and scrapes unevenly. Nothing is lost, and the total comes once the agent has run for two minutes. Otherwise a server whose scrape the restart turned away could miss the first burst.
- **A star whose hub turns slow can end short.** If the one node that all others reach turns 600 ms slower while latecomers return, the last revision may not reach every spoke in time, or a stripe may lack a living node. That happened in 3 of 60 simulated stars of 33 nodes, and in 50 of 60 if the hub itself was back only 4.9 s after the close. `counted` says so.
- **The longest chain of slow links can run out of time.** When seven regions, some of a single node, fall into a chain of links that are 600 ms slower, labelled metrics of that epoch may end short or missing. They did in 32 of 60 simulated fleets in which the chain formed just after the first total. A shorter chain can leave a node out of them too, as in 1 of 1,500 random schedules with series. If every link turns slow, nodes may take that for a queue, and the headline can end short too. It did in 14 of 60 simulated fleets with 300 ms of jitter, and in 8 of 42 such chains of real agents on a busy machine.
- **Two halves that share one slow link can meet too late.** If all links break but those of a tree, and those turn slower, each half may add up alone until after the last call. Every node then ends on one half's `partial` answer. In a tree of 21 whose links were 250 ms slower, at 10% loss, real agents did so in 12 of 30 epochs. Of 3,356 simulated fleets, 88 ended short, most by one branch of the tree.
- **A breakdown or a window can need a second try along a chain of regions.** With seven regions that each reach only their neighbours, and at 10% loss, about one read of labelled metrics by region in 250 ends in an error, and a window may count an epoch in `missing_epochs`. Answers themselves are whole.
- **A first read can fail just after most of a node's links have broken.** A node that has come to reach only one or two others learns the way to labelled metrics from the next epoch's total. A read that runs out before then says `not converged`, as 7 of 20 did at the end of a line of three nodes, 2 s after a close. Down a line of six, 4 of 80 later reads of breakdowns and windows failed too. Ask again.
- **A latecomer can be left out when the root's region turns slow.** Other nodes then revise the total, and none of them may know who is in it from the latecomer's region. One random schedule in 3,000 showed it, in 1 of 24 draws of its losses: a node that was back after 4.8 s was not counted.
- **Nodes can end on one total and expect different counts.** One random schedule showed it, in which nodes left and crashed behind slow links. In 4 of 10 draws of its losses, some ended an epoch on 178 of 188 and others on 178 of 189, with the same figures. The cause is not traced.
- **A node with few working links can find the fleet too late.** It tries each link a few times early on, and then only a few a second. If its one link begins to work after that, it may meet the fleet after the last call, and that epoch lacks it. In stars of 80 whose hub was paused until 4.2 s after the close, at 10% loss, a spoke was left out in 6 of 60. Two of 4,500 random schedules left out a spoke of a large star.
- **A node whose slow links are then cut can be left out.** Its last replies look like a queue, so it tries only two or three links a second, its seeds first. With one slow link left, to a node that is no seed, it was left out of 17 of 60 simulated epochs.
- **A clone can sit out one more epoch after the older process has crashed.** If the older one's last call arrives just after an epoch opens, the clone cannot tell that it has gone. Its receipts say `counted: false` for that epoch.
- **A very late node can leave readers behind slow links on other labelled figures.** One that is back about 10 s after the close may still revise some stripes, and a reader two slow links away may not get that by the deadline. Nor may it get an earlier revision, if its requests for that are lost. One random schedule in 1,500 with series showed that. Each figure states its own `counted`.
- **Labelled metrics can end short while every link is slow.** With all links 450 to 600 ms slower, a stripe may lack a node, or a reader may not have its figures by the deadline. That happened in 1 of 150 random schedules of that kind with series, and in 4 of 24 simulated fleets in which a quarter of the nodes were late.
- **A cut that leaves no majority can start `for` over.** That takes two answers in a row in which the senders' sides lack the alert's cause, as when all links fail. A cut that takes only the cause's nodes from the majority can do the same. The page then comes a whole `for` after the heal, and cuts that keep coming can keep it back.
- **After a pause, a stream's last event for an epoch may not be final.** An epoch that the node missed, and cannot fetch within 3 s, gets one `not converged` event. Read it from the [history](../../docs/http-api.md#history) later.
- **Epochs of 1 s leave too little time to go round a fault.** Their answers are final after 1.5 s, and [finding another way](../../docs/limits.md#where-answers-come-late) can take longer. Promise 3 broke in 4 of 300 random fault schedules, and in 7 of 150 with series.
- **Hundreds of metrics without labels can miss the deadline on narrow links.** At 2 Mbit/s and 10% loss, 60 nodes took under 10 s with 216 metrics. With 448 they took 12 s, and in one epoch of three a node had no answer.
- **A deep queue that all nodes share can cost an epoch some nodes.** Where 200 nodes share a network that carries 3,500 datagrams a second, some simulated fleets have such an epoch among six. At 4,500, none of 24 had. A node that hears nothing cannot tell the queue from a cut, and its search lengthens the queue.
- **Answers lack confirmed writes when most clocks run off.** That takes clocks that move by 40 ms a second or more, as when chrony slews them. The fleet splits before a total has counted its clocks, and answers are `partial` or `not converged`. Windows have each write once the clocks agree.
- **An epoch's breakdown by region goes with its holders.** Two or three nodes [hold it in memory](../../docs/limits.md#what-may-be-unavailable). If they all crash, or every node is down at once, `by=region` of that epoch fails. Its totals, and whole minutes by region, are kept.
- **Among over 64 regions, one that is gone with its neighbours cannot be forgotten.** Only its six [neighbours](../../docs/contributing/design.md#many-regions) know its name, so `forget` finds neither the region nor its nodes. They stay expected for `--forget-after`, or up to twice that, and answers may be `partial` meanwhile.

## Cost

- **Floods of series can take an agent past 128 MB.** Large OTLP batches from slow senders take about 140 MB, windows over thousands of new series with long labels 170 to 230 MB, and every kind of heavy load at once about 400 MB. A lower memory limit gets the agent killed, with its open epoch. See [sizing](../../docs/limits.md#memory).
- **A stop on saturated hosts can take over 6 s.** It waits until a peer has its rows and its labelled figures. In simulated deploys of 150 nodes, that happened with 75 on a core. With 50, the longest stop of 34 deploys took 5.7 s.
- **Settlement passes its ceiling in a fleet of 100.** On a calm day it takes about 1,040 bytes a node and epoch, where the aim is 1,000.
- **The busiest node can send over 100 KB in an epoch.** With two metrics that is the aim, and nothing enforces it. When a third of 600 nodes stall, the root or a gateway passes it in about half of all simulated fleets, with up to 145 KB. Answers are not affected.
- **Links that all turn slow take many times the datagrams.** For over a second a link that has turned 600 ms slower looks like a cut, so every node searches for a way round it. Thirty nodes with four stripes each sent about 1,000 datagrams in that epoch and 350 in later ones, against 60. With up to 560 ms of jitter, 284 nodes with series each sent about 900 KB in every epoch. No figure is wrong.
- **Unread labelled metrics cost more than they should.** Their three copies for history take about four times their size at 10% loss, and six times if the stripes are tiny. Those of c5aead8 took two to four.
- **A recorded datagram may be taken once more after a restart or a step of all clocks.** That needs a sender whose clock is ahead by more than the restart took, or both clocks going back by over 5 s. Any message may be handled twice, so no node is counted twice.
