# One ceiling on memory

Series that keep changing took an agent to 800 MB after ten minutes, and to 2.5 GB at the turn of the hour ([the bug](bugs/changing-series-and-memory.md)). Each ceiling held for one kind of metric in one of 16 metric shards, and none counted bytes.

## Options

| Option | Outcome |
| --- | --- |
| Add up one metric shard at a time, and keep all ceilings | Not enough. One shard may hold a million series, a node's open epoch and its minute have all shards at once, and rows of 3.6 million series cost the CPU all the same. |
| One ceiling on the bytes of all series, past which metrics fold | Chosen: 64 MiB, at 96 bytes a series beside its labels and sketch. It is about the least that admits a counter of 250,000 series with 32 MiB of labels, and 250,000 UUIDs with 20,000 distributions. At 56 MiB those two did not fit together. |
| Past it the largest metric folds first | Wrong. A steady counter of 250,000 series would give way to a smaller flood. Metrics whose parts have few series in common go first. |
| Count all labels several times | No. It would fold the long but repetitive labels of scraped pages. |
| Count a series' text beyond 134 bytes threefold | Chosen late, once eight floods at once had taken 876 MB. |
| Names: the same ceiling | No. A name cannot fold, so its total would be lost. |
| Names: refuse new ones by the hour at the door | No. A block adds up many nodes that each keep to it. |
| Names: one metric shard at a time | Chosen, from 100,000 names on. The shards meet only once they are encoded, in a form that be262857 reads. |
| Add each row to one running sum | For names it was quadratic: we ended it after seven minutes. For sketches it prunes once for each row. |
| Add partial sums early, the least pruned first, once they take 48 MiB | Chosen. Three slots add 24 rows in a depth of 7 at most. Smaller rows are added exactly as before. |

## A roll-up

`BenchmarkARollUpAtTheCeilings` adds up ten of a process's minutes, or 40 for names. It gives the live heap beside the rows, in MB. These are single runs on shared cores.

| Load of each minute | Before | The ceiling and early sums | And quarters that take no memory | And names by shard |
| --- | --: | --: | --: | --: |
| 40 counters with 9,000 new values | 655 | 189 | 127 | |
| 249,000 steady UUIDs | 219 | 122 | 90 | |
| 4 counters with 140,000 steady values | 353 | 216 | 111 | |
| 2 counters with 200,000 new UUIDs | 249 | 211 | 160 | |
| 40 counters with 4,000 new values of 256 bytes | 695 | 177 | | |
| 30,000 new names | 701 | | | 130 |

The middle columns had a ceiling of 56 MiB. In an hour each counter series had 64 bytes for its four quarters. One that lies wholly in a quarter now has only that quarter's number, and the first load's allocations fell from 3.6 million to 28,000.

## Real agents

Each figure is of one run, on three cores that had other work too. The 2,500 is a tester's. The figure is the highest resident memory of any agent, in MB.

| Load | Before | The ceiling | With long labels threefold, and small pages of live rows |
| --- | --: | --: | --: |
| Three nodes, 60,000 new series an epoch, over ten minutes | 561 | 302 | |
| The same across the turn of an hour | 2,500 | 360 | 347, six minutes into its roll-up |
| One node, 250,000 UUIDs and 19,800 distributions | | 384 | |
| One node, 960,000 series an epoch | | 362 | |
| One node, 25,000 new names a minute, across the turn of an hour | | 271 | |
| One node, 10 MB of new random labels an epoch | | 462 | 427 |
| One node, eight floods, two readers of all metrics, and a kill | | 876 | 593 |
| Three nodes, three floods, two such readers | | | 558 |

In the run that took 360, the agents were starved and still sent rows whole, and minutes stayed open for over ten minutes during the roll-up. In the later one, each minute that we read was exact and final after two to three.

## Wrong guesses

- **Early sums folded 19,800 distributions that had stayed exact.** We suspected the new ceiling. The cause was older: a sketch of 240 readings of full precision is left at 1,900 bytes, so any sum with that many in each series passed 32 MB. The old order of sums had happened to skip that size. Sketches are now pruned to 1,200 bytes before a metric folds.
- **A tight heap looked cheap.** With a sixteenth of room, a lone agent that took 960,000 series an epoch used 135 s of CPU in three minutes, and peaked at 367 MB. With more room above 96 MiB it used 100 s, took more writes, and peaked at 362. That is one run of each. Smaller heaps keep their sixteenth, and under a flood the collector still takes a third to a half of their CPU.

## What is left

- **Several floods at once, with readers of all metrics, pass 400 MB.** The live answer is most of it: the encodings of up to three epochs, and a decoded copy for live readers and another for windows.
- **Each series shard of a live answer has the whole ceiling.** If many nodes each fill it with other series, a reader of all metrics decodes several times as much. That was not tried.
- **`--never-fold` metrics** are outside the ceiling.
- A sum of a single row decodes it and encodes it again, at each level. To pass its bytes on would save about 5% of a flooded agent's CPU, and a malformed row would then be blamed a level too high.
- Each sum of one node's distributions adds up all their series for the node's ranking, which is over a quarter of such a roll-up.
