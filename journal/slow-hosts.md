# Dense hosts, and one slow host among them

## The problem

[Real runs](where-the-time-goes.md) showed two things. At 20,000 agents, 82% sent an offer more than once, where loss explains a fifth. At 200,000, a few machines that had lost half their CPU held everyone up.

**How it was measured.** Simulated fleets have 10% loss, and regions that span all cores. *Dense* is 624 nodes at 156 a core. *First* is the mean over epochs of the slowest 1%'s wait, with 15 s for an epoch that is not whole.
Crashes are 2% at each close. [The patch](slow-hosts-options.patch) applies to e2539a46, and has the harness and the rejected options, which the variable `X` selects.

## All changes together

Twelve seeds, before and after, both with the quicker failover of the same release. "After" includes [stepping aside](#stepping-aside), which was then taken out.

| Fleet | Before | After |
| --- | --- | --- |
| Dense at 250 µs an event: first when calm; with crashes | 1.30 s; 1.77 s, with one epoch of 36 short | 1.07 s; 1.29 s |
| Dense at 400 µs, likewise | 1.88 s; 2.22 s | 1.48 s; 2.03 s |
| Its datagrams, likewise | 14.7; 27.3 | 11.6; 25.1 |
| The real day on those hosts, 24 seeds: whole of 144 | 140 | 143 |
| The cold day: whole of epochs 1 to 5; datagrams | 31 of 60; 33.0 | 34; 31.4 |
| The unequal day, likewise | 16 of 60; 33.0 | 19; 31.7 |
| A tenfold spike: whole of 48 | 39 | 39 |

The last three rows are within their noise. Their regions have no healthy host to move work to.

## The repeats were copies, and not retries

We guessed that the first timeout was too short. But an offer over a path of more than 60 ms goes twice at once, and queues made every path look that long.
These are dense fleets at 250 µs, on nine seeds of e2539a46.

| Option | First when calm; with crashes, s | Datagrams when calm | Cold day: whole of 40 |
| --- | --- | --: | --: |
| None | 1.28; 1.40 | 14.6 | 23 |
| **No copy unless the quickest round trip is long** | 1.05; 1.23 | 12.7 | 25 |
| **The root waits for the last few nodes** | 1.18; 1.51 | 13.8 | 25 |
| A quick acknowledgement refunds its token | 1.33; 1.44 | 15.0 | 22 |
| That, and waits that shrink as the close's queue drains | 1.06; 1.25 | 15.8 | **5**, for the shrinking alone |
| All four | 0.99; 1.15 | 13.6 | |
| All four, and retries wait twice the last close's queue | 1.06; 1.27 | 14.6 | |
| All four, and retries ignore the node's own lateness | 0.95; 1.05 | 13.6 | 21, for that alone |

- **Longer timeouts lose.** A lost datagram then costs more than the needless retries did.
- **Shrinking waits are the quickest while hosts keep up, and collapse when they do not.** A saturated leaf has so few samples that its queue seems to have drained. A drain half as fast gave 9 of 40.
- **With no copies at all, saturated hosts did worse:** 17 whole epochs of 60 on the unequal day, against 26. So links that carry several nodes keep theirs. Six links in seven carry one.
- **The root's wait helps only if nobody has crashed.** At 400 µs it took calm epochs from 1.68 s to 1.45, and those with crashes from 1.91 to 2.23. So it waits only after a whole epoch.

## Stepping aside

This was a patch for a time, and is in the product now that [its loss is mended](#when-the-healthy-hosts-fail). The figures on this page that say "after" include its first form.
On real agents that form broke a region apart. Of 20 nodes, one region had 7 healthy ones and 7 that ran for 50 ms in every 500. When the healthy ones were killed, the others ended `not converged` and then `partial`, 1 of 20, in 10 kills of 13.
That came back four epochs later with no new fault. Without the patch 7 kills of 8 were whole. With 3 of 60 killed every epoch was whole, but took up to 11.9 s against 2.2.
By reading, `returnIfNeeded` brings a head back only before a close and once it has ruled out every dead node, and `outlier.left` then puts it aside again.

The patch now acts only in regions of 1,000 nodes or more. A node that loses all its parents comes back at once, forgets that it was an outlier, and asks better nodes every second whether they are back.
The simulator killed a region's healthy nodes at a close, while its others ran for 50 ms in every 500:

| Healthy and slow nodes | That epoch was whole: without the patch | If only those that came back ask | If every orphan asks (the patch) |
| --- | --- | --- | --- |
| 7 and 7; 3 and 11 | 24 of 24 | 24 of 24 | Not run |
| 60 and 60 | 11 of 12 | 4 of 12 | 22 of 30 |

In 3 of those 30 the next epoch was short too, and in one the third. In the one that we traced, two nodes knew no living better node, and a strained node does not search.
[On 100,000 real agents](a-hundred-thousand-agents.md#the-answers) 5 epochs of 24 held with it, and none without. The row above kept it out then.

The fleet has 800 nodes at 400 µs and 100 a core, and one core in eight is three times as slow. An oracle that knows that core showed what each design could gain, on eight seeds.

| Design | Calm: whole of 24; first | With crashes |
| --- | --- | --- |
| None | 18; 7.6 s | 6; 13.2 s |
| The healthier of the two parents brings the total and takes latecomers | 23; 4.6 s | 13; 10.0 s |
| Slow nodes are never parents | 24; 1.75 s | 24; 2.8 s |
| **That, as built, with no oracle** | 24; 2.8 s, with the epoch in which they step aside | 24; 2.95 s |

Parents do half of a host's work, so the second design only hides a queue that the third removes.

**The node decides, and not its children,** since children that disagree would send overlapping sums. Peers take it for slow, which the ladder already passes over. It becomes a leaf, or a slow root would be left alone at the top.
Totals stay exact as with any other change of parents.

**The first rule was wrong, and only real agents showed it.** It compared a node's lateness with its peers'. In the simulator that picked 95 of the 100 slow nodes and no other.
On four equal, saturated cores, 10 to 30 real parents stepped aside in every epoch. A fair scheduler makes whoever needs more CPU wait longer, so they were late because they were parents.
Now only peers whose worst timer is within 250 ms count. With that, no parent among 840 agents stepped aside on equal cores.

Two bugs showed in a scripted test. A new root made bridges to the nodes that had stepped aside, as it does to slow candidates. And a region's head came back at once, since it keeps its old parents after a close.

**What else a slow host is sent.** In a fleet that stayed short, rows were 20 of about 65 datagrams that a slow node got in an epoch. Settlement's round trips are not timed, so healthy peers retried after 10 ms.
Rows now wait 400 ms, which left 11, and a message to a node that has stepped aside waits for its round trip. Of 15 fleets of 240, all were then whole and within 4.5 s by their sixth slow epoch, against 13. The two were not measured apart.
Those runs, and the first table's, let the gap for rows grow to 1.6 s. It now ends at the usual 0.8 s, so that a keeper behind a relay still gets five tries.

## When the healthy hosts fail

A region has 60 healthy nodes, and 60 that run for 50 ms in every 500. Another has 150. The healthy 60 are killed within 300 ms of a close.

Every node that was left out had reached the fleet, between 6 and 13 s after the close, and had then withheld itself as too late. A late node gives a parent up after ten times its lateness, or 4 s.
It then took the next in line, which had answered earlier and was dead too, and waited as long again. Being strained, it did not search meanwhile. Without stepping aside, most slow nodes keep one living parent.

| Option, each with the patch | Seeds | That epoch was whole |
| --- | --- | --: |
| Neither it nor the patch | 1 to 21 | 10 of 21 |
| The patch alone | 1 to 15 | 3 of 15 |
| A: a starved node that has lost a parent has a later last call | 1 to 15 | 5 of 15 |
| B: a node that has had to come back may search | 1 to 15 | 11 of 15 |
| A and B | 1 to 15 | 12 of 15 |
| A and B, and a parent is given up after twice the lateness | 1 to 21 | 18 of 21 |
| C: a node that has stepped aside may search once it is stranded | 1 to 20 | 12 of 20 |
| C, and D: it is stranded too if a parent has acknowledged and then stops answering | 1 to 21 | 13 of 21 |
| **A, C and D** | 1 to 21 | **19 of 21** |
| Those, without asking each second who has come back | 1 to 21 | 14 of 21 |

Strain keeps a node to the tree since the whole fleet may be overloaded. A node that has stepped aside has seen that its peers are not, so C is safe for it alone. A quicker verdict did nearly as well, but on a saturated host it would drop parents that work.

These are on fresh seeds. Each cell has the whole epochs among those of the kill, the next and the third.

| Healthy and slow nodes; killed; the other region | Fleets | Without stepping aside | As built |
| --- | --: | --- | --- |
| 60 and 60; 60; 150 | 28 | 17, 25, 27 | 26, 27, 26 |
| 60 and 60; 60; 100 | 28 | 16, 24, 27 | 22, 26, 27 |
| 12 and 108; 12; 150 | 14 | All | All |
| 30 and 90; 13; 150 | 14 | All | All |
| 7 and 7; 7; 6 | 14 | All | All |

Only the third and fourth rows lose under 5%, and so are owed by promise 3. In the short epochs that we read, the nodes that were left out were slow ones that had not stepped aside or had come back, or their children.

**The gain.** The real day had one region of 800, at 400 µs and 100 a core, with one core three times as slow. On seven fresh seeds 20 epochs of 28 were whole, against 1, and *first* was 4.8 s against 14.6. One of those fleets never recovered.

Of 1,200 real agents in one region, 200 shared a core with a process of real-time priority. These are all the runs, with pauses and crashes. They suggest a gain, and do not prove one.

| Share taken | Epochs that hold: without | With stepping aside |
| --- | --- | --- |
| 75% | 9 of 16 | 14 of 16, and 12 of 16 |
| 75%, while tests of low priority filled every core | Not run | **3 of 16** |
| 70%, likewise | 12 of 12 | 12 of 12 |

In the run of 3, about 180 agents stayed out and 2,476 writes failed. It was not traced. Stepping aside cannot help a host that lacks the CPU for its own leaves. All runs with it but that of 14 also had [the quicker retries](the-last-revision.md).

**Fuzzing.** Random schedules have no lasting slow host. So a test build made a random third of the nodes step aside for four epochs in five, in regions of any size. None of 1,000 schedules failed, in eight modes. Nor did 55 of `sites`.

## Why crowded epochs miss

Traces of 2,000 real agents on four saturated cores showed one epoch that ended on 1,226 nodes. Two gateways had offered the other 900, and their links had spent their eight tokens on latecomers and retries.
So a link's budget now grows with what it carries: twice a leaf's for a cell, and four times above that. The simulator shows no gain from it, since its cores do not punish a busy process.

That left room to cut the others. A leaf's link of five tokens stalled for 3 s in some epochs on hosts that keep up, and less repair is [known](constant-work.md#what-failed) to lose a healed side there.
So the cuts apply only to a node whose timers are over 300 ms late.

| A saturated leaf's budgets, in 10 s | Before | After |
| --- | --: | --: |
| Its two links, with what they have at a close | 23 | 17 |
| Repair, in the long run | 25 | 10 |
| Upkeep, likewise | 3 | 3 |

That is 30, where the median node of the cold day sends 18 when calm. Acknowledgements, settlement and reads come on top, so twice calm is still measured and not guaranteed.

The other cause is the start itself. On cores that calm agents keep over 70% busy, hundreds have not joined 35 s after it, and their writes are refused. One seed sent 7,000 datagrams in an epoch, on a fair share of its core.

### Real agents

Two fleets ran side by side, while other work kept the machine's remaining cores full. Each row is one run, with pauses and crashes.

| Agents a core; calm load | Before: epochs that hold; first | After |
| --- | --- | --- |
| 420 on two cores; 52 to 62% | 6 of 8; 2.5 to 6.0 s | 7 of 8; 1.6 to 4.6 s |
| The same, with the cores swapped | 8 of 8; 1.7 to 5.3 s | 8 of 8; 1.7 to 2.9 s |
| 500 on four cores; over 90% | 1 of 16 | 0 of 16 |

The first two rows are of drafts. In the last, the machine's host was itself short of CPU, and neither fleet had recovered from its start after two minutes.

**The aim of three crowded days that hold every epoch is missed.** With all of this release, 2,000 agents on four cores held 0, 6 and 4 epochs of 16, and no answer was wrong.
Tests filled the rest of the machine, and in the first run those cores too. The driver's writes failed 818 to 2,732 times, and an epoch with one failed write cannot hold. An agent's calm epoch took from 10 to 15 ms. These runs were not traced.
At a7638ae7, without stepping aside and on cores of their own, they held 13, 15 and 9. Two other fleets ran on other cores. In the first run the three short epochs were those after the start.

## What is left

- A region whose nodes all share the slow host gains nothing, and nor does a root's region that does.
- A node that is so far behind that it gets no acknowledgements steps aside late. Four of those 15 fleets had three short epochs first.
- A slow host still keeps rows and records.
- A process that is throttled, but has several timers in each burst that it gets, may not see itself as late.
- `TestWindowsOutliveADeployAndAScaleInOnBusyHosts` passed 11 of 12 draws, against 5 of 8 before this release's changes. In the other a stop waited over 8 s to copy a last record.
  Its reads take 7 to 24 s of the 25 allowed. Each reader takes in 10 MB, from both views, while the repair of rows uses a third of the CPU.
