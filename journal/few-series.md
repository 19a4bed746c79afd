# Few series in the headline, and stripes on the new engine

All figures are simulated. The engine changed between runs, so compare only within a table.

## Few series need no stripes

A stripe is a second run of the protocol. One labelled series cost a node about two thirds more datagrams, and that was enough to keep 5,000 dense agents from recovering.

We did not want the nodes to have to agree on where a metric travels. Headlines already mark what they leave out, and a merge leaves out whatever any part has marked.
So a node may put its labelled metrics into its headline or mark them, and any mix is right: the metric is whole in the headline, or the total shows a stripe and all nodes begin it.

There are two ceilings. The plan moves the next epoch to stripes at 6 KB, with no delay. A merge gives up at 32 KB, and a node at 512 series, and the stripes are then a second late.
We rejected one low ceiling in the merge on paper. A region's share can be larger than the pruned total, so a breakdown could lack a metric that its total holds, and a late revision could tip it over.
The sizes are chosen, not measured.

The way back is through one epoch that has both. A fleet with 33 small gauges also has small stripes, and if it simply dropped them it would begin them late in every epoch.

## How long after the headline stripes close

With no lag, a node's series share datagrams with its headline, and a crash just after the close cannot part them. We expected that to win, and shipped it for a few minutes, in d63c166.

| lag | starved day, 100 series a node: whole epochs; seeds that recover; datagrams | labelled day, 1,000 nodes: every series, p99 and median; headline's first, p99; mean |
| --- | --- | --- |
| none | 40 of 64; 5 of 8; 97 | 2.05 s and 1.26 s; 0.76 s; 65 KB |
| 300 ms | 52 of 64; 8 of 8; 55 | 2.79 s and 1.77 s; 0.75 s; 66 KB |
| 8 times the node's lateness, up to 300 ms | 30 of 48; 4 of 6; 96 | not run |

The starved day has seeds from 63100. On them 49d829f, with no series, has 56 of 64, and this engine with none has 55. The labelled day is one run of 6 epochs, with seed 8812.

Overload must pass, so we kept 300 ms. Two earlier comparisons of six seeds, on an engine that failed the starved day anyway, had gone 35 to 30 for no lag and 28 to 27 against, so the sample is small.
We did not find why the lag helps so much. In one run that did not recover, the headline's offers rose from 1,400 an epoch to 12,000, and the stripe's stayed near 730.

## Trouble made more work, in three ways

**False recounts.** Any child of a stripe's root that missed two doubled tries declared the figures lost. With 40 regions and 10% loss that happened up to seven times in a calm epoch,
since each recount had all 40 check again. Every reader then fetched the stripe anew. It now takes 12 tries, and five epochs of the labelled day had no false one.

**More stripes under load.** The plan went by the sum of a stripe's layers, and each revision repeats the labels. With every link 500 ms slower, a fleet went from 8 stripes to 32. It now goes by the largest layer.

**Fewer stripes in a minority.** A side that was cut off planned for its own small total, and began the wrong stripes when it came back. A minority's total can now only raise the plan.

## What is not met

- The labelled day's busiest node sends 4.2 MB, against a target of 2. Of that, 2.2 MB is layers and 1.5 MB replies about past figures. We suspect the regions' shares that a lasting root gives to holders, but did not trace it.
- Across seven regions in a chain of 600 ms links, stripes end short or unfetched. The parts go up, the outline comes down, and then a fetch takes 1.2 s a hop.
- Of 150 mixed schedules with stripes, 12 left nodes out, at least 5 of them only from stripes. None gave a wrong figure. Giving a stripe the headline's bridges mended 4 of those 5, but made no clear difference on fresh seeds.
