# Replacing the engine

`rollcall` replaced `coalesce`, the engine of c5aead8, at 3c7d5e8. [The design](../docs/contributing/design.md) describes the result.
Its three main choices have their own entries: [parents](parents-and-rolls.md), [rolls](how-rolls-travel.md) and [the allowance](one-allowance.md).

## The problem

c5aead8 was worse at the main job than the release before it. On 25,000 real agents, 78 to a core, 49d829f held 16 epochs of 16 and c5aead8 held 2.
Twenty-five paused nodes were enough to start a collapse from which it never recovered. The simulator had not shown this, because it charged nothing for CPU.

Once it did, [a bisection](why-the-core-regressed.md) found three causes, and each took *late* for *broken*. A starved node threw away its measurements, peers were judged
by a deadline and not by tries, and old messages were held for a clock check. The repair rules then sustained the collapse.

There were eleven of those rules, and the engine had grown from 2,314 lines to 5,673. Most of them had one root. Only a cluster's carriers could tell what a total lacked,
so parts had to find those carriers, and the carriers' manifests had to survive.

## The options

The dense day's figures are real, from one earlier run each of [the day below](#the-dense-days). The others are simulated, on 624 nodes with 78 to a core, and give whole epochs.

| Option | Dense day, epochs that held | An event costs 800 µs | 300 µs, with a spike |
| --- | --- | --- | --- |
| Go back to 49d829f | 16 of 16 | 11 of 15 | 8 of 10 |
| c5aead8 as it was | 2 of 16 | Collapses | Never whole again |
| c5aead8 with a cheaper Go runtime | 7 of 12 | | |
| c5aead8 without rumours, searches, recounts, clock checks and early clock polls | 9 of 16 | | |
| c5aead8 with the three causes and the polls switched off | | 5 of 15 | 5 of 15 |
| The same, with no rule but supplements | | 12 of 15 | 10 of 15 |
| A prototype with rolls and one parent | 14 of 16 | Whole | Whole in the next epoch |

49d829f could only replace a total, so each latecomer sent a whole one to every node, and it [broke a promise in 36 of 320 aimed runs](old-engine.md).
c5aead8 could be made to carry the load, but only by switching off the rules with which it kept promise 3.

Rolls remove the reason for most of those rules. Any node can tell what a total lacks, so a part may go to any upstream, and a latecomer's or a stray's part is an offer like any other.
The next epoch's total seals the last with no vote, and the tree lasts, so nobody enlists. That is why we chose it.

## What became of the old engine

It was deleted, and not moved to the lab. It rested on the link's rules for hushing and swamping, which the allowance replaced, so it could not have run there as it was. It lives at c5aead8.

## What it gained

These figures are simulated. On the starved day at 4c55638, over ten seeds, the new engine was whole as often as 49d829f, on under half the datagrams. The wait is the p99 of the median of epochs 6 to 10.

| An event costs | Whole epochs, both | Datagrams: now; 49d829f | Wait: now; 49d829f |
| --- | --- | --- | --- |
| 300 µs, with a spike | 70 of 80 | 21.6; 47.2 | 1.01 s; 1.04 s |
| 400 µs | 80 of 80 | 20.8; 41.8 | 1.31 s; 1.43 s |
| 800 µs | 80 of 80 | 22.7; 68.3 | 2.41 s; 5.27 s |

On the bad day at 1,000 nodes it sends less, and is no faster. Each value is the median of 16 seeds of 16 epochs. The first two rows share their seeds, and so do the last two.

| Engine | Wait, s | The worst seed's | First, s | Mean KB | Busiest KB |
| --- | --- | --- | --- | --- | --- |
| c5aead8 | 1.04, 1.07, 1.11 | 2.1 | 0.51, 0.53, 0.52 | 6.5, 6.6, 6.6 | 91, 91, 92 |
| 3c8fa02 | 0.97, 0.90, 1.12 | 7.4 | 0.70, 0.70, 0.87 | 5.0, 4.9, 5.2 | 96, 99, 99 |
| 49d829f | 0.58, 0.61, 0.63 | 0.82 | | 7.6, 7.6, 7.6 | 119, 131, 117 |
| 3c8fa02 | 1.22, 1.07, 1.14 | 7.7 | 0.87, 0.75, 0.85 | 5.2, 5.0, 5.1 | 100, 95, 96 |

## What it cost

- In those runs the first answer is later than c5aead8's, and the worst seed is far slower. One epoch of 1,536 was a storm of 54 totals and 526 KB a node, which ended by itself (`bench --day bad --epochs 16 --seed 7221`).
- At 4c55638 it failed more random schedules than c5aead8 on the same seeds: 15 of 428, against 3. Promise 3 broke in 7 of them, against none. Two aimed runs of 100 broke it too, with slow nodes at the top of the tree.
- Datagram format 3, so old and new agents [do not hear each other](upgrading-to-format-3.md) during the upgrade.
- Exactly-once now rests on rolls and their 48-bit names, where it rested on prefixes and 64-bit fingerprints.
- At 3c8fa02 the engine has 3,951 lines without its tests. That is smaller than 5,673, but not back to 2,314.
- Not every old rule went. Polls, searches, rumours, recounts, the last call and floods over slow links are all there in some form, and bridges carried the floods of the dense days.

## Wrong guesses

These were found in the simulator. Those about [parents](parents-and-rolls.md#wrong-guesses), [rolls](how-rolls-travel.md#wrong-guesses) and [sending less](one-allowance.md#wrong-guesses) are in their own entries.

- **That a rumour should be followed at once.** Hundreds of nodes heard the same peer, and all made it their bridge. A node now tests its own parents first, and follows only if the tree does not bring the total.
- **That the simulator's starved day covered a fleet's start.** It charged a twentieth of the cost for the first 35 s, so that the fleet could start. So it missed the flood that ruined the first dense day. `bench --cold` now charges in full.
- **That simulated lateness is like real lateness.** A real scheduler wakes a light sleeper on time, even on a full host. See the run of 7a403be below.

## The dense days

These are real agents on 40 machines of 8 cores in 8 sites, 625 agents to a machine, at 10% loss. Each row is one run.
A run of 16 epochs has two calm closes, two with 0.1% of the agents paused, four with 2% killed as well, one with 10 s of busy hosts, and seven calm ones. The run of 10 has one calm close, three with kills, the busy hosts, and five calm ones.
An epoch *holds* if every prompt agent ends on one answer that counts every prompt and every paused agent. The driver judged every answer right or short, and none wrong.

| Agent | Held | Calm, at the start: first, p99; KB; datagrams; CPU | With kills: first, p99; KB; datagrams; CPU | After the busy hosts |
| --- | --- | --- | --- | --- |
| 49d829f | 14 of 16 | 0.92 to 1.01 s; 12 to 13; 57 to 58; 19 ms | 1.12 to 1.76 s; 38 to 50; 120 to 149; 33 to 36 ms | One more short epoch, then whole |
| ee22d7a, with 20,000 agents on 32 machines | 0 of 16 | Never; 261 to 316; 422 to 451; 81 to 91 ms | Never; 238 to 305; 382 to 419; 75 to 90 ms | Never whole |
| 0bd1c20 | 7 of 16 | 0.68 to 0.79 s; 2.7 to 3.5; 12 to 18; 6 to 7 ms | 0.96 to 3.45 s; 5.4 to 11.3; 29 to 51; 13 to 16 ms | Never whole again, at 135 to 326 KB |
| 7a403be | 0 of 10 | Never; 221; 455; 80 ms | Never; 131 to 176; 331 to 379; 68 to 75 ms | Never whole |
| 7a403be with *strained* as two late timers | 10 of 12 | 1.45 to 4.95 s; 31 to 210; 70 to 357; 18 to 50 ms | 1.10 to 10.16 s; 5.8 to 13.7; 28 to 62; 11 to 21 ms | Whole at once |
| f9cb9b6 | 16 of 16 | 0.57 to 0.81 s; 2.6 to 3.3; 10 to 15; 7 ms | 0.88 to 2.46 s; 5.8 to 10.9; 30 to 52; 13 to 17 ms | Whole at once |
| 5d18770, 1 series a node | 16 of 16 | 0.89 to 1.13 s; 4.7 to 5.7; 16 to 20; 7 to 9 ms | 2.04 to 3.86 s; 9.9 to 15.7; 40 to 54; 16 to 19 ms | Whole at once |
| edab2d7, with a limit on rumours that was dropped | 16 of 16 | 0.86 to 1.16 s; 2.9 to 3.7; 13 to 18; 6 to 9 ms | 1.59 to 2.31 s; 8.1 to 8.2; 39 to 43; 13 to 16 ms | Whole at once |
| deb1be2, 200 series a node | 15 of 16 | 1.01 to 1.16 s; 7.5 to 8.2; 28 to 30; 12 to 13 ms | 2.37 to 4.44 s; 12 to 20; 51 to 82; 18 to 23 ms | One epoch lacks 2,428 nodes; 2,576 writes failed |

**ee22d7a collapsed as it started.** Every starting node made totals of the epochs that it had missed, and the bridges that they found flooded parts to every node. In 006ae87 a node that joins after a close
only takes that epoch's total. Probes also got a reserve of their own, so that finding a parent does not wait behind all else that a starting node has to say.

**0bd1c20 was cheap until the hosts were busy, and never recovered.** With kills it sent 29 to 51 datagrams a node, where 49d829f sent 120 to 149. But its last epoch with kills ended on two answers, and after the busy hosts its own traffic kept the machines 80 to 93% busy.

**7a403be collapsed from the start.** It kept a strained node from searching and from using bridges. But *strained* meant that the median of the last three timers was over 120 ms late, and a real scheduler wakes light sleepers on time,
so most nodes never counted as strained. Traces showed leaves with live parents that held three or four bridges abroad. Parts with whole rolls spread over those bridges, at about 100 KB of offers a node.

**Two late timers made a better sign.** A node became strained after any two timers over 50 ms late within two epochs. The fleet then came through both a stormy start and the busy hosts. That run had two calm closes, four with kills, the busy hosts and five calm ones.
Its records showed two more faults, in the epochs with kills:

- A node that had sent its share held each revision for 1.4 s from when it got it. At 25,000 agents nearly every parent is over its share, so the waits of the levels added up: one revision reached its nodes at 4.5, 6, 7.5 and 9 s. The gap now runs from the last total that the child was given.
- A node whose parents died after the first total found that out only at the next close, and 2% of those were killed first. Each node now tests its lead once, about 7 s after the close, unless its total is whole. That costs 2 datagrams a node (simulated: 34.8 to 37.1).

We also stopped offering others' parts to every bridge. They now go only to the one by which the total came, since each bridge passed them on to three more.
These three changes ran together, so we cannot say how much each gave. [The dense days](dense-days.md) has the later runs, and the one with 50,000 agents.

**Wrong guesses.** We took the simulator's starved day as proof of recovery. It passed while the real fleet collapsed, probably because its CPU makes all nodes of a host late alike.
We then had every searching node try the seeds first, which mended stars around a seed. On the real day a healed region then crowded a seed, and the busiest node sent over 100 KB (simulated). Counting rumours towards a node's share did nothing for that.
Only a node with no parent tries the seeds first now.

## What was still open at 78fb152

- Promise 3 breaks more often than at c5aead8: in 37 of 3,008 random schedules at dc16e32, against 13 of 2,882 of the same seeds, in 9 more of which that lab crashed (simulated). So the engine ships without passing gate 4, since the last one collapses on real agents. The cases that we traced were stars of 70 to 220 nodes, in which many leaves each make a total.
- The ceilings of 100 KB on the busiest node have no margin. They pass on the tests' own seeds and fail on most others, up to 168 KB, and any change to a random draw can tip them. Acknowledgements, offers and totals each have a limit, but their sum has none.
- The engine has about 4,800 lines, where the aim was 2,500.
- A fleet that was frozen until after the last call once ended on a total of one node, since each node waited for a majority's total before it offered to a new parent. Starved nodes now offer anyway. With `--nodes 12 --per-core 12 --cost 5ms --spike 1000`, one seed in six still loses the epoch in which the backlog clears.
