# Thousands of sites

Every figure is simulated: one run of `bench --day real --sites N --cost 100us --batch`, on seed 1 unless it says otherwise.
There 78 nodes share a core, in the order of their sites. So the largest sites share one or a few cores, which is harsher than most real fleets.

[Zones](zones.md) have since replaced the groups, and mended much of what is left below.

## The problem

The target is 400,000 nodes in 4,000 sites, and over 1,024 regions were refused. Every node had a row in each total, two contacts and a floor for each region.
With 1,000 nodes in 400 sites, first was 5.3 s, a node sent 37 KB an epoch and held 622 KB, and half of a cut-off side never got its answer. In 64 sites the same nodes took 0.85 s, 10.6 KB and 169 KB.

## What is the unit?

| Design | For | Against |
| --- | --- | --- |
| A group of sites is the engine's region, by the operator's names | Parts are added up early, and the root's load does not grow. | It needs a flag, and changes ids. Cells and blocks become uneven. Breakdowns, windows and names by site must all be built again. |
| The same, by hash | No flag | As above, and each level of the tree crosses the world. One region of 1,000 nodes spread so (`--layout world`) took 1.14 s and 18 KB, and one of 5,000 took 1.84 s. |
| Rows as changes since the last epoch | Small | Each node still holds a row, contacts and a floor for each region. |
| **Abridged totals**, chosen | Ids, rolls, blocks and settlement stay. Fleets of up to 64 regions keep their tree and totals. | The root handles every region's part. |

Only the last was built. It was chosen for its low risk, and its weakness is what now limits it.

## Grouping by hash, by name or by distance

`lab/study/sites` models distance alone, on the simulator's map, as a mean over 40 roots. The wait is the longest way up and down again.

| Grouping | Wait, 400 sites | Most children | Wait, 10,000 sites | Most children |
| --- | --- | --- | --- | --- |
| None | 0.28 s | 400 | 0.28 s | 10,000 |
| By hash, 64 groups | 0.54 s | 76 | 0.56 s | 248 |
| By hash, two levels | 0.73 s | 35 | 0.82 s | 83 |
| By name, 40 groups | 0.29 s | 49 | 0.30 s | 289 |
| By distance, 16 carriers | 0.32 s | 99 | 0.34 s | 2,498 |
| By distance, 64 carriers | 0.29 s | 83 | 0.30 s | 1,197 |

A level by hash costs 0.27 s. Names are best if they follow the map, but nothing says that they do. Distance needs each site to probe every carrier, and loads one five times as much as a hash does.
The hash was chosen since it needs neither. It also puts a site in one group with the neighbours that keep its names, so their reports merge there.

## Steps

| Step | Fleet; epochs | First | Mean | Busiest |
| --- | --- | --- | --- | --- |
| Before | 1,000 in 400; 6 | 5.3 s | 37 KB | 1.0 MB |
| Abridged totals, bounded contacts and floors. Heads still send to gateways. | The same | One epoch never whole | 54 KB | 1.3 MB |
| Groups of 12, then gateways | 1,000 in 400; 2, no cut | 1.09 s | 16.6 KB | 284 KB |
| Groups of 25 | The same | 1.09 s | 16.2 KB | 331 KB |
| The same | 3,000 in 1,500; 2, both cut | 5.4 s | 73 KB | 2.0 MB |
| No gateways, no copy for the deputy, no courier, and only hubs' heads do the root's work | The same | 3.5 s | 51 KB | 5.9 MB |
| Passes over all links spare the hubs | The same | 2.5 s | 31 KB | 1.8 MB |
| All steps, at 7b15fff | 1,000 in 400; 6 | 1.75 s | 17.6 KB | 542 KB |
| The same, on seed 2 | | 1.12 s | 17.3 KB | 500 KB |

The four changes in one row were not measured apart. Rolls and the roster's lines became cheaper between some rows too.
State is now 187 KB a node at 400 sites, and 202 KB at 1,500.

On the starved day in 250 regions, on seeds 4101 to 4105, 37 of 40 epochs were whole, against 21 for 25870f5. With 100 series a node only seed 4101 was run, and had 7 of 8.

## Wrong guesses

- **That one trip abroad is best,** as the model says. With 700 heads sending to one region, its core was most likely overrun. Smaller totals alone made things worse.
- **That gateways spread the root's load.** They add up nothing across regions, so they put eight copies of each part through the root's region.
- **That any head may do the root's work.** Where most nodes are heads, one slow epoch had 323 versions.
- **That all links are alike.** Every node has links to the hubs, so during a cut a large share of 160,000 searches an epoch went to a few dozen nodes.
- **That contacts alone make a good first tree.** With no hubs yet, each region sent to the best that it knew. At 10,000 sites most parts went through many levels, and the first total was made at 1.5 s. With groups and hints that is 1.04 s.

Real agents found what the simulator had not: 70 regions that were upgraded from 25870f5 expected 121 nodes. That is mended, and has a test.

## What is left

**30,000 nodes in 10,000 sites fail once CPU time is charged.** This run was at 7b15fff, on seed 2, and took 67 minutes of CPU and 28 GB.

| Epoch | CPU | Counted | Connected | First | Mean | Busiest |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Free | 30,000 | 29,234 | 2.2 s | 15 KB | 5.6 MB |
| 2 | Free | 29,567 | 27,213 | 2.0 s | 16 KB | 7.1 MB |
| 3, with 5% cut off | Charged | **24,624** | 26,907 | Never | 107 KB | 5.5 MB |

In epoch 3 the root was strained, and groups turned to its neighbours, which passed their parts on in more copies. The next epoch began no better. Those answers said `partial`, and no sum was wrong.
But some expected 30,033 nodes of 30,000, which is [mended](bugs/places-that-were-expected-twice.md).
A later run of that seed, before those mends, ended on 26,561, with a mean of 85 KB and 14.8 MB on the busiest node.

With 4,500 nodes in 2,000 sites, first was 4.3 to 4.9 s at `--cost 400us`, 8.7 to 12.2 s at 600 µs, and never at 750 µs.
The cheapest case is `--nodes 900 --sites 300 --epochs 1 --seed 2 --cost 2ms`, which ends short where the same nodes in 40 regions are just whole.

The limit is the root. A region's part and report are about 110 bytes with two metrics, and come twice. For 10,000 that is 2.2 MB, which takes 0.18 s at 100 Mbit/s, and as long again in the simulator's CPU.
With a headline of 5 KB, 4,000 regions would take 3.2 s on that link. So no tuning reaches the target, and 400,000 nodes were not run.

The cure, which is not built, is to add parts up at a group's carriers. Rolls and their names would then be by group, the carriers would make their group's census, and a breakdown would be collected from them.

## What limits each row

These are 1,000 nodes in 400 sites at 5c036372. The first three rows are four epochs of seed 52024, and the last is eight of seeds 52021 to 52023.

| Day | First | Median | Mean, with settlement | Datagrams |
| --- | --- | --- | --- | --- |
| Ordinary | 0.58 s | 0.44 s | 6.1 KB | 22 |
| 10% loss | 0.60 s | 0.45 s | 7.7 KB | 26 |
| Bad: crashes and cuts too | 1.12 s | 0.73 s | 15.1 KB | 89 |
| Real | 1.17 to 2.41 s | 0.75 to 0.85 s | 17.5 to 17.9 KB | 101 |

**The wait.** Distance alone takes 0.54 s, so the calm days are near the limit of groups by hash, and loss adds almost nothing.
With crashes the root waits for dead children until 0.48 to 0.64 s, and the total takes 0.35 s to come down. A prompt node whose parents have failed reaches the root at 0.53 to 0.8 s, and its revision follows the first total by at least 0.25 s.
So any such epoch takes 1 to 1.1 s. Only groups that follow the map, which save 0.25 s, would meet the target there.

What lies beyond 1.1 s is no limit. In the slowest epoch of seed 52023 the tree had just been drawn anew, 163 nodes were strained, and the root made its first total at 1.8 s.
A head that has lost its parents doubles its probes every 20 ms, so it tries all its contacts in the hubs before the first reply is due. All heads have the same hubs.

**The mean.** Of 16.6 KB apart from settlement, envelopes are 28%, totals 25%, offers 12%, contacts 7%, acknowledgements 7%, searches 6%, states 6%, and probes with their hints 5%.
Both heads of a small site get each total from abroad and from each other. Crashes and cuts double the mean, since every node then gets about four versions, and sweeps its links while the total lacks anyone.

**Thousands of sites.** A quarter of the fleet gives the root the same load from parts if it has a quarter of the speed: `--nodes 7500 --sites 2500 --cost 400us --per-core 20 --mbit 25`. That takes 17 minutes of CPU, and fails like the whole. It overstates the cost of each child.
In the first 4 s of the failing epoch, the root's region handled 5,797 probes, 5,296 states, 2,340 searches and 1,623 offers. So the parts are only the start: a root that is late is polled, and the next three in line are probed.
Each version then cost the root 0.25 to 0.85 MB, and carriers that lacked it passed parts to each other. One that began with 155 nodes ended up offering 3,002.

## Tried, and not in the product

**Probe the hubs only once the site's own group has failed it.** A candidate is marked if it is outside the group, and `choice.sift` stops at the first such while any before it is untried. That is five lines, and changes no fleet of up to 64 regions.

| Fleet | | First | Mean, apart from settlement |
| --- | --- | --- | --- |
| 1,000 in 400, three seeds | Without | 1.17, 1.74, 2.41 s | 15.9 to 16.6 KB |
| | With | 1.08, 1.03, 1.10 s | 15.2 to 15.8 KB |
| 7,500 in 2,500, one epoch | Without | Never | 72 KB |
| | With | 7.7 s, and whole | 39 KB |

The runs with and without it were of nearby commits, not the same one. It was held back because a known loss of data was still open, and it has not had the starved day. It may cost a side that is cut off one more timeout.
It is the first thing to try. The next is to spare the root's next in line the probes of all its children.
