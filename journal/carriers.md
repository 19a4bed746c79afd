# Size-aware coalescence: carriers drawn by lot

All figures are simulated, with one gauge and one counter: `peerstat-lab bench --day D --nodes N`.

## The problem

Averaging over flows took 5.9 s and 171 KB a node at 1,000 nodes, and gave no answer on the bad day
([baseline](baseline.md)). Coalescence is exact, but with every node at every level it sends 28 to 63 KB
([every-level](every-level.md)), because each of the upper levels costs a whole datagram per node. The target is
10 KB, of which delivering the total once takes 1.3. So few nodes may work at the upper levels, and they have to find
each other.

One fact shaped everything. The wait is to the answer that a node *ends* with, and any revision resets it for everybody. At
200,000 nodes the wait is therefore set by the slowest of 200,000 paths up the tree.

## Options

**Pull down a random tree** (reasoned, not built). A cluster's collector asks one random contact per part, and so on
down. It needs no election. But on the bad day dozens of inner nodes die mid-epoch at 200,000, each putting a failover on the
critical path, and a node below a dead collector cannot learn whether it was included. Each repair that we sketched
(manifests of grandchildren, sums over the silent) left a needless revision in about one epoch in ten.

**Push to several carriers drawn by lot** (built, shipped). One or two deaths cost nothing, since the other carriers hold the
same parts. The price is a search for the carriers, which fits in the 4 s before the close. The search also tells
each carrier whom to wait for, and measures every link's delay and clock offset for free.

**Free merging** was studied separately and takes 4 to 9 s ([free-coalescence](free-coalescence.md)).

## The shape

`--engine coalesce:STRIDE,CELL,CARRIERS,ROOTS --seed 21` at commit 357c419; 16 ordinary and 48 bad epochs at
1,000 nodes, 8 bad ones at 10,000. Cells give the wait at p99 in seconds, then mean and busiest KB. These are single seeds, and
bad-day waits differ by about 0.1 s between seeds.

| variant | ordinary, 1,000 | bad, 1,000 | bad, 10,000 |
| --- | --- | --- | --- |
| **3,64,3,3 (shipped)** | 0.28, 5.3, 55 | 0.63, 7.7, 181 | 0.52, 7.0, 163 |
| 1 carrier, 1 root | 0.52, 3.3, 80 | 11.2, 6.9, 320 | infinite, 30, 693 |
| 2 and 2 | 0.42, 4.1, 57 | 0.80, 6.0, 188 | 0.85 (slowest 3.4), 5.9, 220 |
| 4 and 4 | 0.28, 6.7, 60 | 0.73, 9.8, 322 | 0.50, 8.7, 199 |
| a root in each of 40 regions (one hop across the world) | 0.27, 16.0, 155 | 0.78, 23.4, 605 | 0.60, 9.9, 640 |
| 2 parts a level | 0.29, 5.3, 56 | 0.72, 7.8, 230 | 0.59, 7.2, 166 |
| 4 parts a level | 0.29, 5.2, 59 | 0.86, 7.7, 174 | 0.57, 7.3, 165 |
| 16 parts a level | 0.29, 5.5, 57 | 0.75, 7.9, 243 | 0.68, 7.5, 171 |
| cells of 16 | 0.28, 6.2, 50 | 0.65, 9.1, 162 | 0.65, 8.4, 193 |
| cells of 256 | 0.29, 5.2, 66 | 0.71, 7.6, 242 | 0.54, 6.8, 222 |

These four were one-line edits of the same commit, and are not kept as engines:

| variant | ordinary, 1,000 | bad, 1,000 | bad, 10,000 |
| --- | --- | --- | --- |
| totals pulled after a hint, not pushed | 0.48, 8.5, 236 | 0.72, 11.0, 546 | 0.73, 10.5, 376 |
| retry only; never send twice on a long, lossy path | 0.28, 5.3, 56 | 0.78, 7.7, 182 | 0.68, 7.3, 179 |
| every carrier feeds all its members itself | 0.28, 5.2, 103 | 0.77, 7.7, 345 | 0.54, 6.8, 248 |
| go on with the first version of a part, not two | 0.29, 5.3, 54 | 0.70, 7.8, 261 | 0.53, 6.9, 183 |

We expected two hops across the world (regions to roots and back) to cost 0.1 s more than one. They cost 0.02 s, because
a region takes the quickest of three roots, and they need a third of the bytes. Fan-out per level hardly matters.

At one point 16 of 17 epochs at 80,000 nodes took under 0.8 s, and one took 3.4 s: a cell had lost all three carriers. A node dies
between enlisting and the total's arrival with a chance of 1.4%, and 1.4%³ × 20,000 cells is one epoch in twenty at 200,000
nodes. Fleets over 10,000 therefore use four carriers, for about 1.5 KB. Four runs of 8 bad epochs at 200,000 then had no
epoch with a p99 above 0.88 s.

## The busiest node: a missed target

The target is 100 KB, and we count the worst (node, epoch) of a run. The first version sent 85 KB on the ordinary day and
482 KB on the bad one, at 1,000 nodes. What we found, in order:

1. A root sent the total to 37 carriers itself. It now has neighbours pass it on, as does any carrier with over 8 to feed.
2. On a cut-off side, a node that lost a far contact learned it again by hearsay, took that for progress, and
   swapped contacts ten times a second: 200 KB.
3. A cut-off region tried the other regions in turn, each with retries: 140 KB, and 7 s to find its side. It now tries all once.
4. A heal made up to 8 versions of the total, as regions came back one by one. A root now waits 250 ms for the rest.
5. Retries to a dead peer carried the whole payload, through relays too. They are probes now.
6. Far contacts were picked evenly by region, so at 200,000 nodes a one-node region got a fortieth of all far traffic.

That met the target on the ordinary day at 1,000 nodes. At 200,000 it was 180 KB, and at a million 567 KB. We took that for the carriers' work growing with the levels. It was not:
splitting the busiest nodes' bytes by kind showed replies to swaps. Everyone held the same two contacts in each other region, the first that had spread from the seeds. Those were heard most, so they stayed
freshest, so they were never replaced. Counting each leading bit that a contact's hash shares with the node's as 30 s of freshness took the busiest of 100,000 nodes from 113 KB to 70, and in the
cold start from 11.9 MB to 105 KB.

Then the bad day at 1,000 nodes, with seeds 1 to 16 and 24 epochs each:

| change, each on top of the last | busiest node of the median run, KB | epochs of 384 with a node over 100 KB |
| --- | --: | --: |
| before | 196 | 81 |
| contacts as above; a root that most regions have left stops inviting | 186 | 76 |
| a datagram is handled once, and a healed path drops its relay; a root polls one carrier a region | 152 | 59 |
| members of a cell that is left out repeat themselves less | 136 | 46 |
| a root uses fewer helpers with longer lists (not kept) | 136 | 41 |

After a heal, one relayed copy had made both ends send everything twice and answer each copy, for as long as they kept talking. The last row was no better on seeds 17 to 32 (124 and 33, against 122 and 34).

The target is still missed at cuts and heals, most of all by a root in a region of one to three nodes. The lot favours those, since it draws regions and not nodes, and changing it would change the format.

## Joining with short epochs

A process test failed once in five runs: seven agents with 1 s epochs and no fault, and the last to start was missing three epochs later. A node enlists for every epoch of
the next 4 s as it joins, when it knows little but its seed, and it looked at its contacts again only 0.9 s after the close. With 10 s epochs that is soon enough, which is why
no random schedule had shown it. Candidates are now listed afresh whenever the table gains a contact before the close.
