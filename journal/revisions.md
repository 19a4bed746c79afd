# Latecomers, proof and one final answer

All figures are simulated. Seeds are those of `peerstat-lab fuzz`; a seed's failure depends on the commit's timing.

## The problem

Keeping the heavier of two versions conserves mass but can starve a live node: a dead carrier's version with two dead nodes
outweighs the living carriers' version with one latecomer. The latecomer must see that it is missing and outrank
the old total, and then everyone must still end on the same one.

## Seeing that you are missing

Each carrier remembers which version of each part went into each report, and tells its members along with the total. That costs
4 bytes. We also considered a Bloom filter of members (2 bytes a node at every level, 80 KB at a large region's top) and
trusting an acknowledgement that came before the carrier's first report (wrong when two carriers have different members).

## Outranking

We first planned to let the missing node add one to its weight on each complaint. That cannot beat a total that holds a lost
region of 10,000. So a complaint is a time stamp, *urge*, and ranks before weight. That is dangerous, and most of what
the random schedules found was urge winning where it should not:

| found by | what happened | rule that came of it |
| --- | --- | --- |
| reasoning | A lone node's urgent report would replace its whole region's. | A lighter version is used only after the heavier one's senders fail a check. |
| 715 | Senders reachable only through a relay failed that check. | Remember relays that work; allow 8 misses. |
| 2346, 1063 | A root that could reach few senders made a lighter, urgent total. | A living root matches the urge of any lighter total. |
| 10157 | A cut-off side held parts from before the cut, so its total counted 93 of 185, a "majority". It won after the heal. | After the freeze a node that is in its total refuses a lighter one. Only a root seated before the close may seal. |
| 25760, 26900 | A heal just before the freeze displaced connected nodes, with no time left to complain. | Two times instead of one: a cut-off side stops at 7 s, the others at 11 s. |
| 25185 | A lighter total was shown for a moment during a heal. | It must stand unchanged for 3 s. |
| a property test | Judging a majority against the larger `expected` of a pair made the order circular. | Each total is judged by its own, and by its order of magnitude. |

Why stop at 7 s at all? On the bad day a cut lasts 20 s, so it heals 10 s after the next close. Letting those regions in would make that
epoch's wait 10 s for everyone.

Other failures were plain faults. Choosing roots in two passes sent to a candidate in one and cancelled in the other, on every
step: 125 MB from one node (260). With 27% dead, referrals named only dead nodes and a region split in two (1823), so
a node that is pressed now names three times as many. A node whose two contacts in the only other region were both cut off from
its home never found a relay (5646), so a stranded node now keeps changing them. And a node said `counted: false` while one peer's clock disagreed,
then was counted (1330).

## Late, lighter totals

Two of those rules were wrong in ways that took longer to show.

**Refusing a lighter total after the freeze** stranded a node whose carriers had died, if its random comparisons all failed until then. With 30% of 300 nodes
killed at the close (`go test ./lab/faults -run AThirdOfThe -seed S`, seeds 200 to 279, four moments each), survivors disagreed in 4 runs of 320. We thought of accepting a
lighter total once several peers hold it, but after a heal nearly half of them can be from the wrong side. Instead the root seals a total that has replaced a heavier one, and each
node retries one comparison after the freeze until it is acknowledged: 0 of 320.

**Showing a lighter total after 3 s** let a count fall from 1,000 to 897 and rise again, on real processes with 80 metrics on a saturated host. No waiting time is long enough under
overload, so it is now shown at 13 s, after revisions have stopped. The price is that an epoch with a rightful lighter total waits 13 s instead of about 7. With 80 metrics on the
bad day that was 0 or 1 epoch in each batch of 224. With two metrics at 10,000 nodes it was 1 epoch in 304, and 1 in 256 (of 6.6 s) before the change.

**Stopping at 7 s** had a hole too (3048818295). A cut healed at 6.7 s, a carrier from the small side got its version in, and then it froze. Its version was the heaviest and its sender alive, so the region's
connected member was out for good. Such a carrier now thaws.

## Broken links

Seed 902688 was the one real failure in 30,000 fresh schedules: a region just out of a 600 ms delay, and cut one way from half the fleet, some of its own nodes included. One seed is nothing to tune on, so
we made that fault the rule (`fuzz --broken-links`, at first as a throwaway edit). It failed about once in 100 schedules with slow links, for four separate reasons:

| cause | how we saw it | change |
| --- | --- | --- |
| The budget for silent peers was sized by a delay remembered for 20 s, which left a node one relayed try a second. | Misses rose by one for each review. | Size it by the present delay: 6 failures in 600 became 3. |
| A member reached only a carrier whose version was lighter. | Carriers reported 13, 11 and 5 of 15 until the freeze. | That carrier hands urgent readings to its own carriers. Without this, 7 of 4,000 fail at 5e44e28; with it, 1. |
| With two regions a node knew two nodes abroad, so two relays. | Every candidate stayed silent. | Keep at least 16. 902688 has passed since this and the next. |
| Nodes that hear nothing ask to enlist for ever, and each request extended the carrier's wait. | 156 connected nodes ended on an answer that counted 1. | After the close a repeated request buys no time. |

Our first guess, the budget, was the least of them. The last was the worst, since a firewall rule is enough to cause it, and no schedule had shown it in 40,000.
Its test first demanded a wait under 3 s as well. That was our own figure and no promise, and with a third of a world-wide region deaf the mended system took 3.6 s, so the test demands convergence only.
Once it also demanded that the deaf nodes answer for themselves, it failed as 110826827 did: over long links a cut-off node found each candidate silent in turn, level by level, until the last call. A part that
nobody has taken by 60% of the last call is now carried by its own node at every level, not only the top. That also mended the small sides that had no answer with 1 s epochs (32 seeds).

## What is left

Agreement by a deadline under arbitrary faults is impossible, and these rules narrow the window rather than close it. Every figure is still right for the nodes counted. These fail at 205c114:

- `--broken-links` 14573857, 14575079, 14575398 and 14575734 leave a node out. That is 4 of 4,000 fresh seeds, while the 4,000 that we had worked on all pass: tuned seeds flatter.
- 110826116: after a 15 s one-way cut of a third of the fleet, some connected nodes end on another answer than the rest.
- With 1 s epochs (a throwaway edit of the schedules), 1 cold start in 2,000 let a count fall. Totals rank by the order of magnitude of their `expected`, and two roots probably stood either side of 256. Ranking by the
  count's magnitude would instead keep latecomers out for good in a fleet of just that size.

## `expected`

A roster of names would be exact but O(N), so the ledger holds one count per region. Nodes raise it from the counts in
totals, never from a total's own `expected`, or a stale root could undo a departure. Three seeds (29178, 30849, 1201) showed departures lost when
the sides of a partition ended on different totals; the deeper fall is now the later. What a count cannot see is ten nodes dying
while ten others join: `expected` stays level, which is what an operator would want anyway.

Running the schedules with 1 s epochs showed a departure undone: the leaving node was still handing over at the next close, reported itself idle, and so was expected again. A stopping node now says nothing.

## Clocks that go wrong together

A node first judged its clock by the last seven peers that had acknowledged it. That passed every test with one wrong clock. The audit on separate
machines stepped the clock of a machine with 25 agents, and they confirmed each other and answered among themselves with readings of the wrong epoch: the
only wrong figures that any audit has shown. Only peers that agree can acknowledge, so the sample was biased.

Asking 7 random contacts instead flapped: a wrong region of a sixth of the fleet still won some polls, and sound nodes lost some. What held is 15 witnesses, each
weighed by the nodes of its region that it stands for, with different odds for entering and leaving doubt. A node polls only while it gets no majority's total or
a peer disagrees, so a healthy fleet pays nothing.

That passed two audits on separate machines and failed the third (03de4eb), by one answer in 247,929: one of 25 agents stepped 4 s ahead took 18 s to sit out, and
first gave a `partial` answer with a reading of the wrong epoch. By our reading of the code, polls began only after a first sample, and a clock a few seconds ahead still hears its
peers, so it felt connected while they ignored it. A node with no sample now polls too, and the next audit, with 22 stepped machines, had no wrong figure.

That still left it a race between polls and the first answer, and no polls at all for clocks that are cut off. But a process can see its own step against its monotonic clock. So it keeps
the time at which it was last counted with a majority, and shows no minority's total while it is away from that. We did not extend this to a process that has never been counted with a majority:
a site that restarts while cut off would then never answer for itself. Hearing a majority's total used to vouch for the clock, but a node that is 4 s ahead hears totals; only proof of inclusion does now.

The next audit (5e44e28) found the opposite fault: with 175 of 1,000 clocks wrong, one agent whose clock had just been set right blamed it, and sat out an epoch. Polling again cannot help, since a node's witnesses are its few
contacts and stay the same. `TestRightClocksAreNotOutvotedByAMinority` made it common: 400 nodes, 96 wrong, and 152 just restarted or set right.

| version | runs that lost a right node | nodes lost in such a run |
| --- | --: | --- |
| before | 64 of 64 | 7 to 51 |
| peers say whether a majority has lately counted them, and only those vote; without any, wait for two polls | 11 of 64 | 1 or 2 |
| that word lasts 15 s instead of 5, and the last supporter is not displaced | 6 of 128 | 1 |
| **and without any, a third of the witnesses must dissent by plain count** | 1 of 128 | 1 |

The word expires with the peer's anchor, after three epochs and 10 s. Otherwise the last few machines of a fleet whose time is being corrected would outvote all the rest for good.
