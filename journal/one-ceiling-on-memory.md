# One ceiling on memory

Series that keep changing took an agent to 800 MB after ten minutes, and to 2.5 GB at the turn of the hour ([the bug](bugs/changing-series-and-memory.md)). Each ceiling held for one kind of metric in one of 16 metric shards, and none counted bytes.

## Options

| Option | Outcome |
| --- | --- |
| Add up one metric shard at a time, and keep all ceilings | Not enough. One shard may hold a million series, a node's open epoch and its minute have all shards at once, and rows of 3.6 million series cost the CPU all the same. |
| One ceiling on the bytes of all series, past which metrics fold | Chosen: 64 MiB, at 96 bytes a series beside its labels and sketch. It is the least that admits any one counter that was lawful before, and 250,000 UUIDs with 20,000 distributions. At 56 MiB those two did not fit together. |
| Past it the largest metric folds first | Wrong. A steady counter of 250,000 series would give way to a smaller flood. Metrics whose parts have few series in common go first. |
| Count long labels several times | Not built. It would fold the long but repetitive labels of scraped pages, to save some 60 MB under random ones. |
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

## Wrong guesses

- **Early sums folded 19,800 distributions that had stayed exact.** We suspected the new ceiling. The cause was older: a sketch of 240 readings of full precision is left at 1,900 bytes, so any sum with that many in each series passed 32 MB. The old order of sums had happened to skip that size. Sketches are now pruned to 1,200 bytes before a metric folds.
- **A tight heap looked cheap.** With a sixteenth of room, a lone agent that took 960,000 series an epoch used 135 s of CPU in three minutes, and peaked at 367 MB. With more room above 96 MiB it used 100 s, took more writes, and peaked at 362. That is one run of each. Smaller heaps keep their sixteenth, and under a flood the collector still takes a third to a half of their CPU.

## What is left

- **Random long labels.** With 10 MB of new random labels an epoch, a lone agent peaked at 486 MB, and at 462 once encoding made fewer copies. A third of that is the live answer's encodings of three epochs.
- **`--never-fold` metrics** are outside the ceiling.
- A sum of a single row decodes it and encodes it again, at each level. To pass its bytes on would save about 5% of a flooded agent's CPU, and a malformed row would then be blamed a level too high.
- Each sum of one node's distributions adds up all their series for the node's ranking, which is over a quarter of such a roll-up.
