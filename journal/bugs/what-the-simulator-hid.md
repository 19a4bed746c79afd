# What the simulator hid

**Found by** the review of 78fb152, which showed a double count and several lost writes on real agents after thousands of clean schedules.

**The cause.** The simulator and its checker left out what those faults needed.

| Left out | Now |
| --- | --- |
| The agent sums large parts beside its node, and takes the result later. The simulator took it at once. | Each job takes up to 80 ms. |
| Nobody read a past epoch, a window or a region. | Two nodes do after each epoch, and the results are recomputed. |
| Only the outline that a reader used was checked. | Every outline is. |
| Labelled metrics stayed in stripes throughout. | They ebb, and move to the headline and back. |
| A hand-over was checked only in the headline, and only with no other fault. | Labelled metrics are too, and `--mode stops` draws stops, leaves and restarts with no crash. |

These are `Scenario.Thorough`, which `peerstat-lab fuzz` turns on. `TestWrongViewsOfThePastAreCaught` plants wrong views, and demands that each is found.

**Cost.** A schedule with series takes about 2 s of CPU. Seeds from before this need `--thorough=false` to draw the same schedule.
