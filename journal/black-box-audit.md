# Checking the promises from outside

The lab's own checker shares types, and so assumptions, with the code that it checks. The audit was written
from the documents alone, without reading either. Its one hard problem: an answer says how many nodes it
counts, but not which.

## Telling whom an answer counts

Options, weighed on paper; only the last was built.

| Option | Why not, or why |
| --- | --- |
| Search for the set whose random counters add up to the total | Fine for one or two absentees, hopeless for 300. That is when it matters. |
| One bit a node, 16 counters | A double count carries into the neighbour's bit and looks like another set. |
| Nine bits a node holding a tag of process and epoch, 143 counters | Twice the metrics that the wait is promised for, and a tag is right by chance once in 512. |
| Four bits a node that count its writes, and one checksum of 60-bit tokens: 64 counters | Chosen. |

Counting writes, not marking presence, settled a second problem: a write in flight at a kill or a close has no
receipt, and the slot says whether it was taken.

The price is that marked epochs are heavier than the targets' one gauge and one counter. Plain epochs give
comparable figures, but only their complete answers can be attributed.

## What it found

- **A final answer changed**, on the second run of the short plan. A restarted node gave an epoch as final and
  converged in its history, then as `not converged` when asked by number. I had first excused the opposite order
  (a final `not converged` that the history later fills), and removed that excuse once the agent was mended.
- **`traffic` in `/v1/status` leaves out headers.** I had guessed that it held them; the proxy's count was 11%
  higher. With 28 bytes a datagram added, the two agree to 0.1 KB.
- **Congestive collapse** at 1,000 processes on a busy 32-core host (load average 120 to 180). The first marked
  close saturated the host, and traffic stayed at 0.9 to 2.1 MB a node and epoch for the remaining 19 epochs,
  against 12 KB in a calm epoch of 180 nodes. No figure was wrong in 188,624 answers, but most finals omitted connected
  nodes. About 40% of the bytes overflowed the proxy's sockets, so the true loss was far above the plan's 10%.
  It collapsed again on a quieter host. With the agents at nice 10 and larger proxy buffers, the same plan passed with
  no violation (at a later commit), so the starved proxy was at least part of the trigger. Once agents sent less under
  congestion, the plan also passed without nice, at 20 KB a node and epoch; that run had the larger buffers too.
- **Clocks that step together vouch for each other.** On 40 machines with 25 agents each, stepping one machine's clock
  stepped 25 agents at once. They did not sit out. At +4 s, 16 of them served a `partial` answer 2.3 s before the true
  close, with readings of the epoch before. At minus one day, 22 served today's readings as yesterday's epoch, and
  an epoch that had been final became "has not closed yet". The other machines stayed right. No run on one machine
  could have shown this, since the audit cannot step a clock there.

## A mistake of the audit's

In the second collapse it reported 14,457 finals that changed. Those that I looked at were stream events which
the starved client read up to 20 s late, after a poll had already fetched the final. Arrival time cannot date an event, so the
record now keeps `age_seconds`.

## The repeat, after the clock vote

A checker who had written neither the product nor the audit repeated it unchanged at 0498350. There was no violation
in 245,610 answers on 40 machines, nor in 92,007 under faults and 45,000 plain ones on one machine. A one-line change
to the ledger followed (2c8ea3a), and the one-machine fault plan and the short plan passed on that too.

The same two clock steps, +4 s and minus one day on 25 agents each, had caused 135 violations. This time the records of
both machines show only `not converged` as the newest answer and on the stream, while epochs already held kept their figures.
One blemish: 2 of the 25 agents at +4 s gave the reason "has not reached a peer yet", which points away from the clock.

Memory is the weak figure. Agents averaged 16 MB on the 40 machines, but the largest grew by about 0.7 MB an epoch from 29 to
35.7 MB before falling back. The cause was not sought.

### Tests that were changed after they failed

| Change | How it was checked | Verdict |
| --- | --- | --- |
| The audit's `--nice` and proxy buffers | Read; the proxy's byte count equals the agents' | Sound: they make the loss what the plan says. Overload is then a separate run, which was not repeated. |
| Dating stream events by their age | The fault records of 0498350 were checked again under the old rule, the new one and the stream's own order together | Looser where an agent's clock is set back, since it trusts the agent's age. The stricter check found nothing more. |
| `FuzzStorm` stopped after 60 damaged messages | Ran its 100 seeds without the cap | **Weaker, and it hid a fault.** 94 seeds used up the cap. Uncapped, six passed 200,000 datagrams, but seed 25 ended with three nodes unable to read their own saved state. The count is now clamped, and damage stops after 50,000 datagrams instead. |
| One `--expect` for all nodes | Wrote the case with mixed values | Narrower: nothing showed that peers do not learn it. They do not, and `TestExpectIsNotLearnedByPeers` now says so. |
| `wantSittingOut` for several machines | Ran the new clock test on the commit before the vote | As strict. All 24 cases fail there. |
| The hello test's `Ahead` and `RoundTrip` | Worked out from the test's 5 ms delay and its frozen clock | Stricter. |

## More clocks, heavy loss and stale machines

A run at 03de4eb had one violation: one of 25 agents whose clocks stepped 4 s ahead together gave a `partial` answer with a reading
of the wrong epoch. Two steps a run were too few for a fault that rare. A third checker, who had not read the product either, compared
the documents with the rules again and added 16 epochs after the plain ones, leaving the first 58 as they were.

- **Clocks.** Stepping them from outside dates a step only to a second, and at no chosen point of an epoch. The driver already kept
  monotonic time, so it now sets the clock itself: 20 machines, by 1 to 30 s either way, up to seven at once, two whole sites among them.
  Exact times allow two rules that the manual promised and nothing tested: a wrong clock sits out, and a mended one is counted in the next epoch.
- **30% loss** had been only in the short plan's plain epochs, where an answer that lacks a node cannot be attributed. That is where
  promises 1, 2 and 5 are most at risk. It is now in marked epochs of three plans, with restarts.
- **Stale disks** had struck single nodes. A disk from before the key rotation is ignored as foreign, so the site that comes back
  stale uses a later copy, which its agents accept.
- **Dating stream events.** Arrival alone is unsound, and age alone takes the agent's word. The rule is now arrival again, unless
  the age, a right clock and the stream's own order all say that the reader lagged. The record of an overloaded run, with no ages in it, gives no false alarm.

The new rules found nothing new in the last record from 40 machines, nor in five clean ones from one machine.

At bcd47c8, on 40 machines, the five promises held in 307,282 answers, and none counted a wrong clock. The one-machine plans passed.
One rule broke, 4 times: **an agent whose clock was 12 s behind named a final epoch in its refusal.** Asked for its newest answer, it
rightly said `not converged`, but labelled that with the last epoch closed by its own clock, which it had given as converged and final
6 s before, and still gave by number. No figure was wrong. The step of minus one day could not show this, since it lands on an epoch that nobody held.

### Changes after a failure

| Change | Why | Verdict |
| --- | --- | --- |
| A kill new to the short plan moved from 19.5 to 19.9, before it was committed | It struck at epoch 17's deadline, before the node could be asked for that final, and the rule for 30% loss blamed the node. No rule changed. | Sound. At 19.5 the false alarm recurs: the kill comes 0.2 s before the audit asks for the final. At 19.9 the node is still owed that answer, and the kill still falls in the 30% loss. The flaw in the rule remains, so any kill just after a deadline can raise a false alarm. |
| `counted` need not be true in a receipt given while the clock is wrong, and must be false if the plan made it wrong | 100 false alarms at bcd47c8. A clock 30 s off names an epoch three away, in which the node is connected by true time. The rule then demanded `counted` of a node that rightly sat out. The same record passes the new rule, and faults planted both ways are found. | Sound. It drops only a demand that contradicted the manual, and adds the opposite one, which nothing had tested. The two reports of bcd47c8 test the same 266,101 receipts and differ only in those 100. Both planted faults are found. |

## The repeat at 5e44e28

A fourth checker, who had written neither the product nor the audit, repeated it unchanged. Two runs on 40 machines were planned,
the second only if the first was clean. The first was not, so there was one.

| Run | Answers with figures | Violations | Wait at p99, marked / plain | KB a node, marked / plain | Largest agent |
| --- | --: | --: | --- | --- | --: |
| 40 machines | 305,485 | **1** | 4.78 / 0.30 s | 17.6 / 5.8 | 16.5 MB |
| `one-machine` | 92,036 | 0 | 4.36 s / none | 19.2 / none | 15.8 MB |
| `one-machine-loss` | 45,022 | 0 | 0.68 s / none | 18.9 / none | 15.0 MB |
| `one-machine-plain` | 45,000 | 0 | none / 0.46 s | none / 6.7 | 14.2 MB |
| `short` | 2,004 | 0 | 1.68 / 0.10 s | 25.1 / 10.8 | 14.4 MB |

No figure was wrong, and the mislabelled refusal of bcd47c8 did not recur.

**An agent with a right clock sat out an epoch.** Its clock had been 2 s ahead from 61.1 to 63.3, and it was counted again in epoch 64.
Its first receipt of epoch 65 said `counted`, the next three did not, and the final answer omitted it. It was back in 66. The 24 agents
that shared its clock were counted, and it logged nothing. At the time 175 of the 1,000 clocks were wrong, 25 of them in its region.
A guess, not tested: its poll of random clocks happened to draw mostly wrong ones.

The rule that caught it is named for the first epoch after a clock is set right, but covers the second too. The rule for receipts
did not: it asks nothing of `counted` in those two epochs.

## The repeat at 205c114

A fifth checker, who had written neither the product nor the audit, repeated it unchanged after the clock vote was mended. Two runs on 40 machines
were planned, with one build, since earlier faults had shown only now and then. Each was made once. No rule broke in any run.

| Run | Epochs, marked / plain | Answers with figures | Violations | Wait at p99, marked / plain | KB a node, marked / plain | Largest agent |
| --- | --- | --: | --: | --- | --- | --: |
| 40 machines, first | 60 / 12 | 311,526 | 0 | 8.38 / 0.29 s | 18.3 / 6.0 | 16.8 MB |
| 40 machines, second | 60 / 12 | 306,561 | 0 | 6.91 / 0.25 s | 17.1 / 5.8 | 16.8 MB |
| `one-machine` | 19 / 0 | 92,329 | 0 | 4.48 s / none | 18.5 / none | 15.7 MB |
| `one-machine-loss` | 10 / 0 | 46,113 | 0 | 0.82 s / none | 19.6 / none | 15.5 MB |
| `one-machine-plain` | 0 / 10 | 45,000 | 0 | none / 0.42 s | none / 6.6 | 13.9 MB |
| `short` | 18 in all | 1,994 | 0 | 1.68 / 0.10 s | 21.0 / 9.5 | 15.3 MB |

The rule that broke at 5e44e28 held in 775 tests in each run on 40 machines. That does not show the fault is gone: it had appeared once in
several runs, and [the simulator still finds it](revisions.md#clocks-that-go-wrong-together) in 1 harsher run of 128.

The marked wait on 40 machines is longer than at 5e44e28. One epoch sets that figure, and the faults from outside are timed only to within an epoch.
In the first run a pause of 25 agents ended 6.5 s after the close of epoch 19, and in the second one ended 6.7 s after that of epoch 15. The first
of those answers counted 964, so it took in only part of a machine; nothing is owed to nodes that come back after 5 s.

CPU in plain epochs was 0.22% of a core in the first run and 0.15% in the second, with the same build on other machines. The first is over the target of 0.2%.

### Tests changed since 5e44e28

The audit itself did not change. The checker read the other two changes, but did not run them.

| Change | Verdict |
| --- | --- |
| `TestRightClocksAreNotOutvotedByAMinority` | New. It demands the exact count in the first two epochs, and excuses no rule. |
| `TestDeafNodesDoNotKeepTheRestFromConverging` ends its fault | Stricter. The fault still outlasts the deadline of every epoch that was tested before. Each deaf node must now answer for itself, and the fleet must be whole after the heal. |

## Labels, windows and 25,000 agents

The roll's 159 counters fit 2,544 nodes, and they make the headline heavier than the one that the targets time.

| Option | Why not, or why |
| --- | --- |
| Hash nodes into a few counters, and solve for the absentees | It fails when a site is away, which is when it matters. Not built. |
| A roll inside every labelled metric | It changes the series that are being tested. Not built. |
| The roll as one labelled counter, and other replies known by their fingerprint | Chosen for large fleets. Revisions of the headline that no stripe matches go untested but for their count. |

With the roll in the headline, 837 of 20,831 answers of a labelled run of 150 agents had a figure that could not be tested.

What the first runs found, between d27ef08 and 64f6e47:

- **A metric was silently absent** when its stripe's total lacked the only node that reported it. An absent metric had nowhere to state its own count.
- **A stopped node stayed expected** after another node of its region came back with an empty disk.
- **A final answer changed**, when a refill brought a restarted node a heavier total than the one that it had given.
- **Two finals.** A one-node region that came back 7.9 s after the close added itself, and one connected node of 235 missed that revision.
- **An event was sent twice**, on 68 of 75 streams, five epochs after a scale-in by half.
- **Congestive collapse, again.** Two fleets of 150 and 250 agents shared a busy host with their proxies, without `--nice`. After a burst of other work, mean
  traffic rose from about 15 KB to between 0.3 and 1.8 MB and stayed there, until the plans stopped half the nodes. I first blamed the host's other users.

The judge was wrong three times. It took a documented 429 for a bad answer. It did not know that a node which joins during an epoch is `incomplete`
for the writes that it had refused. And it could not name a node whose only reading was a histogram.

## Rehearsing 25,000 agents, and tracing overload

**The labelled roll did not name the headline's nodes.** A stripe closes 0.3 s after the headline, so with 1% of nodes dying around each close the two sets always
differed: by 13 to 24 of 3,750. No headline answer of those epochs was tested beyond its count.

| Option | Why not, or why |
| --- | --- |
| Search for the doubtful nodes in the one checksum | About 40 can be searched, and 25,000 agents have hundreds. Not built. |
| One bit a node in the headline | 159 counters fit 10,017 nodes. Not built. |
| The tokens summed in 16 counters, and a search of 30 doubts in each | Chosen. It named every final of 160 agents, and of 600 until they collapsed. It cannot name a total that lacks untroubled nodes. |

Seven copies of a record of 3,750 agents took 63 s and 7 GB to judge, on 4 cores. A machine's record of 625 agents compresses to 3.7 MB.

| Run, at 10% loss | Agent | Outcome |
| --- | --- | --- |
| 3,750 agents on 6 machines of 8 cores | d1f2f1c | Collapsed when the best 20 candidates died, and stayed so for 31 epochs, at 200 KB a node and more |
| 600 on 12 machines of 2 cores | 8726115 | Collapsed after a one-way cut and a power loss. With half stopped, it still sent 700 KB a node and more. |
| 144 on 12 machines of 2 cores | c94ec65 | The whole real day, with no violation in 34,693 answers, and every final named |
| 1,000 with labels on 40 machines of 1 core | 8726115 | Collapsed from the start, with no fault |
| 40 to 200 on one core, some beside busy loops | d1f2f1c | Collapsed. Those of up to 110 recovered after a scale-in by half. |

What the flags under overload were:

| Flag | Whose fault | Cause |
| --- | --- | --- |
| `incomplete` and `coverage` | The judge's | A starved process took its SIGTERM after the close, so its epoch was whole. One that outlives the signal by 3 s is now flagged only for that, unless it had refused a write. |
| `expected` too high | The judge's | No majority's final held the stop, which the manual then calls a crash. |
| A window's labelled metric short | The judge's | A stripe lacked the metric in one epoch, and the reply said so. |
| A window not the sum of finals | The driver's, in part | Waking late, it asked for an epoch that was not yet final. |
| Hand-overs | The agent's, through overload | No peer acknowledged in time, or the exit took over 3 s. |
| Changed finals | The agent's | `not converged` became a fetched total once the node had restarted its calendar. |
| `expected` too low | The agent's | It dropped nodes that had been counted since their stop. And a disk saved before the first total gave `converged` 2 of 2 in a fleet of 12, also without overload. |
| A reading in the wrong epoch; a confirmed write lost | The agent's | With no majority to contradict it, a node took readings by a clock that it knew had stepped. |
| A window's `coverage` | The agent's | It divided one epoch's nodes by another's `expected`, also without overload. |

The judge still blames the agent for a stream that a starved driver reads late, and for `expected` in a fleet that was never counted whole. Both showed only in collapses.

### A plan that was changed after it failed

`short-labelled` failed 3 runs in 24. Its kill, 0.6 s after a close, can strike a stripe's root that has sent its outline and no figures. Counting afresh took 2.2 to 4.2 s,
and 2 s epochs end at 3 s, which the manual puts beyond the promises. In a stress run 3 of 62 such kills failed with 2 s epochs, and none of 70 with 4 s.
The plan now has 4 s epochs, and the faults keep their distance from the close. Every rule is the same, but the deadline is 6 s.
It then failed 1 run in 12 in the same way. The manual does promise that case, so the rest is the agent's fault, and the plan was not changed again.

Asking again as soon as a node is overdue, without the second of patience, was tried: 1 of 84 such kills failed with 2 s epochs, both with it and without. It was not kept.

## The runs at ce6a046

1,000 agents kept every promise, on one machine and on 40. 25,000 on 40 machines of 8 cores did not.

| Epochs | Faults | Counted | Mean KB | Median machine idle |
| --- | --- | --- | --: | --- |
| 4 to 6 | 25 pauses an epoch | 24,997 to 24,999, with first at 6.7 s | 47 | 37 to 56% |
| 7; 8 | 1% killed; 16 more counters | 24,629; 23,605 | | 28% in 8 |
| 9 to 34 | All the rest | 366 to 23,003 | Over 100 | Mostly under 10% |
| 35 to 41 | Half stopped, and pauses | Still short | Up to 214 | 10 to 18% |

The simulator gives 11 KB for the real day at 10,000 nodes, so something that it lacks costs four times that before any machine is full. The cause is not traced.
Two guesses: a close's burst takes a machine far longer than a neighbour's timeout of about 20 ms, and a link that is idle did not notice its own pause, which 068f1db mended afterwards.
An agent does not report its bytes by kind or its queueing, which the next trace will need. Six machines with 625 agents each show a milder form for 7 core-hours.

Also found, and open:

- A scale-in by half, 2 to 8 s after a close, took seven labelled metrics of that epoch from 1,000 nodes to 879. They stated it. A recount after a stripe's holders had stopped is the likely cause.
- A node that no majority has counted since its start still confirms writes after its clock is stepped.
- The judge's `checkWindow` lacks the rule that a stripe under 90% makes a window `partial`, and flagged six right windows.

## The check of the tree with rolls

A sixth checker, who had written none of the product, extended the audit from the documents to what had been promised since ce6a046.

### New rules, and the choices behind them

| Rule | Options | Chosen |
| --- | --- | --- |
| Overload passes | Busy loops starve every other program on a shared machine, and an agent that mostly sleeps hardly notices them at equal priority. Lowering its priority cannot be undone without root. | The driver stops and continues each agent, 2 ms on and up to 1.5 s off. That lacks the feedback of a full host, where more work means more delay. The runs of 1,000 below had that too, unplanned. |
| OTLP growth is not lost | I first compared the sum at the end of the run with the last report. A planted loss went unnoticed, because busy hosts later in the plan excused every sender. | Each epoch must take an epoch's length of what was acknowledged, until the first fault that may lose some. |
| A paused node refills | I first asked for its window in the epoch in which it woke, when it is owed nothing. A planted gap went unnoticed. | It is asked an epoch later. |
| A short stripe makes a window `partial` | The window's own `labelled_counted` is the agent's word. | That, and also what the readers of every series saw in each epoch. |

Both unnoticed plants were in rules that had reported no violation on a real record. Without the plants I would have called them tested.

The roles were checked against real agents as well as against the lot's code. Of 1,996 links to parents that 1,000 agents gave in `/v1/peers`,
1,991 led to nodes that the audit names for that node's cell, branch, region or gateways. The first such comparison found that the audit had no role for the level between a cell and its region.

### Rules changed after they failed

| Change | Why |
| --- | --- |
| An export may get 503, and in the epoch of a start it must. | The documents now say so. The old rule demanded 200, which was how those points were lost. |
| A node that wakes from a long pause is `incomplete`. | The documents now say so, and the rule demands it as well as allowing it. |
| A query with matchers may get 400 if it took 2 s and its agent was paused or busy meanwhile. Such a read also explains another's 429. | The limit of 2 s is documented, and runs by the wall clock. The reply still blames a query that is fine. |
| `TestDeafNodesDoNotKeepTheRestFromConverging` lets deaf nodes be counted. | No promise leaves them out. In the first epoch of the fault the tree counted 69 to 85 of 99, and later none. A count no longer shows that every hearing node is in, so the test demands that the checker know it. |

At 24d9a40 the new test of deaf nodes broke promise 3 on 2 seeds of 5: an answer just after the heal lacked a node that had never been deaf.
At f7d3390 it passed on 12 seeds of 12. The cause was not found, so it may only have moved.

### The runs

All had labelled series and 10% loss, on one machine of 32 cores that other work shared. No figure was wrong in any.

| Agents, plan | Agent | Host | Answers | Violations |
| --- | --- | --- | --: | --- |
| 300, `one-machine-labelled` | 913d163 | Timers 0.03 s late | 49,509 | None |
| 1,000, `one-machine-labelled-1000` | 24d9a40 | Full during the deploy | 216,020 | 2,919. Nineteen were the starved queries above, and the rest came with or after the deploy and the scale-in. |
| 1,000, the deploy alone | 913d163 | Timers 0.1 to 0.35 s late | 77,128 | 171, all reads of series. The headline was whole. |
| 1,000, `one-machine-labelled-1000` | 0bd1c20 | Timers 0.1 to 0.2 s late | 201,272 | 2,750, all but 14 with or after the deploy and the scale-in |

**Lost parents on late hosts set off a storm of offers.** At 0bd1c20 a node sent about 30 KB of offers in a calm epoch, 144 rising to 461 KB during the deploy,
and 1.5 to 2.8 MB in each of four epochs after the scale-in. Then it ended by itself. Meanwhile four final answers omitted connected nodes, writes that had been
handed over were lost, and readers had no series for nine epochs. In one epoch, in which no node failed, a total of 491 gave way to one of 474.
I first put all this down to the machine's other users. But 500 agents sent over ten times what 1,000 had sent before, and 300 on a host with CPU to spare showed
the same shape, from about 20 to 99 KB. The cause is not traced. A guess is that nothing bounds how often a stripe's long parts are offered again.

**Stripes are slow after an overload.** With 3 s epochs, the first headline after it was whole in 0.08 s, but its series took 3.2 to 3.9 s, against 0.6 s before.
In one run of four, a reader missed the deadline of 4.5 s. Waits stretch with a lateness that fades over 20 s whatever the epoch's length, which is the likely cause.
With 10 s epochs and 1,000 agents the series of that epoch took 8 to 9 s, and no rule broke.

After an overload `/v1/missing` gave an empty, `truncated` list for three epochs, though two nodes had departed. The documents allow that.

One write of about 120,000 at 0bd1c20 got EOF within 9 ms, from an agent that no fault had touched. It was not traced. The agent may have closed an idle connection just as the client reused it.

## Preparing 40 machines, and a second look at changed tests

A seventh checker, who had written none of the product, compared the promises with the rules again.

| Gap | What was done |
| --- | --- |
| The labelled plan stopped at 2,544 nodes, since its roll was in the headline. | A labelled plan may use the labelled roll and the 16 batches. Readers follow every series `by=block`, which shows the roll in the same stream. |
| Series were timed, but never demanded by the deadline. | They are now. The rule broke in its first run under load. |
| The plans for 40 machines had no OTLP senders and no long pause. | They have both. |
| Busy hosts excuse a meter for the rest of a run, and came before the deploy. So no large run had tested that a rolling restart loses nothing. | The plans for 40 machines have the deploy first. `one-machine-labelled-1000` still has the old order. |
| A violation came with no trace. | The record keeps those of roots, readers and a few nodes that were left out. |

Judging 160 labelled agents took 125 s of CPU, which would have been over an hour for 5,000. Most of it recomputed metrics that a stream repeats whenever another stripe is revised.
Remembering each verdict, and adding up sorted floats as runs of integers, made it 35 s, with the same report.

The roles were compared with traces. In both runs below, the node that made the calm epochs' totals was the first of the three that the plan then killed as roots.
With 280 agents there were four stripes, so a kill aimed at lane 8 missed. The plan now strikes lanes 4, 8 and 16.

### The planted loss that went unnoticed

`growth lost after a restart` failed under load. It looked like a flaky test, and was a hole in the judge. If a stop ended within 0.3 s of the next opening, or the new process started
before it and served after it, neither process had a standing in that epoch, and the meter was excused for good. A clean restart is now no excuse, whenever it falls.
Two more plants force those two timings. With the old judge both go unnoticed, and in that run the original plant did too.

### Tests that had changed

| Change | How it was checked | Verdict |
| --- | --- | --- |
| An export may get 503. | A plant | **Looser than the manual.** It excused any node that was not connected until the deadline, so also one that a fault would strike 25 s later. Now only a start, a stop or a fault that has begun excuses it. |
| A slow query may get 400. | Read | **Looser.** It excused any 400. Now the reply must name the limit on patterns, and the host must have been busy. |
| A node that wakes from a long pause is `incomplete`. | Read | Sound. It demands the flag where the manual does. |
| A meter is tested in every epoch. | Read | Stricter, but its 5% let that much be lost for good. The exact test at the end is back beside it. |
| `aim.Cell` spares two nodes for each wider level. | Ran its test with the earlier code | Right, but **untested**: both passed, since no region had over 160 nodes. A test with two regions of 250 tells them apart. |
| Unread layers may cost 7.5 times their bytes, and not twice. | Measured 12 seeds on both engines | As strict. Two roots made each layer, so the old limit was 4 layers for one copy, and the new is 2.5 for each of three. The cost itself rose, from 1.9 to 3.8 layers to 5.3 to 6.6. |
| The rules' test lost the half that switched each rule off. | Switched off 14 methods in a copy of the engine | **Looser.** Ten rules are each needed by some scripted failure, and a test that builds such a copy can demand that. Three of the twelve failures passed with whichever was off, and none needs `floods`. |
| A sender that pauses loses its late growth. | Tightened its two tests until they would fail | They follow the manual. One allowed a report more to be lost than the gap explains, and the other never read the reply that says "rejected". |

One rule was changed after it failed. A pause of 31 s, new to the plans, caught a node 1 s after a deadline, before the audit had asked it for that final. Such a node is now judged by its stream.

### The runs

No machines could be had, so **the plans for 40 machines have still not run**, and no clock has been stepped under this engine. Both were rehearsed on 40 pretend machines on loopback, with 160 agents and no violation.
They then ran on one machine, scaled down, with the proxy making the cuts and 10% loss, and one slow machine in place of the jitter. Other work kept the host's load at two to three times its cores.
Each run was made once, and no figure was wrong in any.

| Plan, agents | Agent | Proxy late, at worst | Answers | Violations |
| --- | --- | --- | --: | --- |
| Labelled, 280 | 41a5a38 | 1.7 s | 56,613 | 20: 15 of series, a window that lacked an epoch, 2 exits that took 3.3 s, and 2 nodes added after the last call |
| Real, 600 | 6cd7270 | 3.6 s | 119,682 | 3: 2 nodes added after the last call, and a write that got EOF |
| Labelled, 280 | 6f72dba | 0.5 s | 54,365 | 13, all of one stripe that lacked 5 connected nodes |
| Labelled, 280 | 041cab7 | 0.6 s | 52,674 | None |
| Real, 600 | c98850a | 0.4 s | 113,432 | None |

- **Nodes that were mute until 11 s after a close were still added**, at 12 s, in the two runs with the latest proxy. Everyone did end on that total. Nothing was changed for this, so the later runs may only have missed it.
- **Readers ended on different quantiles of the same nodes.** A scale-in made a stripe be counted afresh, and the new sketches reached only some readers in time.
- **A stripe stayed short** when a region's three best nodes died at the close and the stripe's maker died 6.6 s after it.
- **The EOF** came 10 s after two requests had overlapped. A likely cause is a spare connection that the client never used, which the agent closed after exactly one epoch. It now closes those sooner. The EOF was not reproduced.
- For five epochs after a scale-in by half, agents without labels sent several times their usual bytes: about 30 KB against 5 KB with no loss. The cause was not sought.

With the labelled roll, 14 to 20% of the labelled runs' answers had some figure that could not be tested, since no roll named its nodes. Every final answer that a connected node was owed had its nodes named.

## A thousand labelled agents, before settlement

These are single runs of the plan `one-machine-labelled-1000`, on 32 cores that ran little else. Its deploy restarts all 1,000 agents in 45 s, which saturates the machine. Each cell is violations of checks.

| | `78fb152` | `f6d33d1` | `b581aea` |
| --- | --: | --: | --: |
| Answers checked | 198,349 | 198,291 | 210,798 |
| Promise 3, with 95% connected | **497** of 10,305, in one epoch | 0 of 10,308 | 0 of 10,310 |
| The same with fewer connected | **1** of 7,866 | 0 of 7,854 | **984** of 7,861, in the deploy |
| A stop keeps its readings, and ends in 3 s | 0 of 5,292 | **459** of 5,282 | **671** of 5,280 |
| Stopped nodes' labelled writes | **24** of 425 | **91** of 580 | **221** of 540 |
| Readers end on whole series | **258** of 3,808 | **38** of 4,040 | **160** of 3,990 |
| Reads lack nothing | **126** of 3,205 | **7** of 3,309 | **5** of 3,251 |
| Other checks | **514** | **1** | **7,756** |
| The network at its latest in the deploy | 0.3 s | 0.55 s | 0.99 s |

So stops take longer than with `78fb152`, and **this deploy [loses readings](../docs/known-issues.md)**. At `b581aea` one epoch's headline also lacked 64 connected nodes, and some that had stopped.
Runs differ widely, since a few per cent of CPU decide them. Two runs of nearly the same code had 0 and 75 violations for labelled writes. So one run cannot tell whether `b581aea` is worse than `f6d33d1`, but it may be.

| Other violations at `b581aea` | What they were |
| --- | --- |
| 7,315 | In one epoch, one node's OTLP histogram was `incomplete` where the audit expects no flag. The cause is not traced. |
| 424 | In the deploy, some nodes expected up to 8 [too many](../docs/known-issues.md). |
| 12 | After the hosts had been busy, a window was `converged` though its reader's stream of one epoch had ended on a stripe of 82%. A stripe of that epoch was revised to 95% just before the deadline, so the window may be right. |
| 5 | Four reads got 429, and one write's connection was reset. |

The agents took 25 MB on average and 74 MB at most. The audit has not run on separate machines, nor with stepped clocks.

## A second check, write by write

A separate harness, which is not in this repository and shares no code with it, ran fleets of 2 to 75 real agents through 55 scenarios of 4 to 15 minutes.
Each node had up to ten writers, one for each kind of input. Write number `s` adds `8^(s mod 15)` to a series of its own node and block, so each octal digit of a sum says how often one write counted.

| Commit | Runs with no violation | Writes | Reads |
| --- | --: | --: | --: |
| f4a2b96a | 36 of 53 | 2.4 million | 59,000 |
| f4a2b96a, 14 agents for 96 minutes | 0 of 1 | 0.9 million | 21,000 |
| 0a4fcf2c | 7 of 10 | 0.5 million | 14,000 |
| c47f4c9c, on starved cores | 26 of 51, and 3 did not finish | 2.1 million | 65,000 |
| 5c036372 | 19 of 21 | 1.2 million | 24,000 |

Most violations were of time: a stop of over 3 s, a read that ran out, or a whole minute that was not yet `final`. These were wrong or lost:

| What | What showed it |
| --- | --- |
| A final window lacked 572 writes of a cut-off node. | Its [successor](a-name-with-two-processes.md) restarted on an empty disk. |
| A node's rows went with [three keepers that stopped together](bugs/keepers-that-relied-on-each-other.md), and later writes to those minutes never counted. | Reads by region, where live answers hide no loss, and then a list of every disk's rows |
| Reads [left out dated writes](bugs/dated-writes-behind-live-answers.md). | The same reads |
| A node that was back on its own disk skipped 304 lines of a log. | Another machine had its name meanwhile. |
| After [damage to the log](bugs/retries-after-a-damaged-log.md), 13 retries were lost and 5 counted twice. | Writers that repeat old requests after each restart |
| A final window shrank by 8% in an upgrade from 25870f5. | The seeds happened to be upgraded just after a minute's end. A scenario now aims at that moment. |
| One OTLP delta was confirmed and never counted. | Its first try ran out on a starved agent, in the long run. |

All seven were mended, though [a late write](sums-of-dated-writes.md) could then still miss a minute whose keepers all crash and lose their disks.
Ten scenarios were added for the newest mechanisms, but five of the seven faults showed in earlier ones. So one pass clears nothing.

### Our mistakes

- Eighteen fleets on five shared cores starved the harness too. One round of the long fleet's reads took 26 minutes, in which it had no faults, and its longest absentee never came back. Its last two rounds had every confirmed write that the manual demands, but for that delta.
- The judge let a log line that an agent had held back pass if any reply had it, even a live answer alone. It now demands a window.
- It was too strict in five places, and each correction was read against the manual in a separate review. For example, it took the third minute of a pause for calm, and called a minute owed while dated writes were still being added to it.

A starved agent refuses StatsD lines that it reads only after their epoch's close: 30 in the long run. They have no receipt, and the manual says so.
