# Keeping stripes through a deploy

**Found by** the audit, on real agents.

## The problem

The audit of 1,000 labelled agents found 64 violations in readers' series and 29 in windows. They came from three events on hosts whose timers were 0.1 to 0.3 s late.
One epoch's stripes came at 13 s and lacked a tenth of the fleet. One epoch of the rolling deploy could not be fetched by anyone, and every later window lacked it. After the scale-in, windows took 7 to 12 s and lacked further epochs.

The simulator showed none of this until events had a cost. With 300 nodes, 10,000 series, 50 nodes to a core and 300 µs an event, the audit's deploy and scale-in gave the same three symptoms in 25 s a run.
At 400 µs the headline failed too, so I worked at 300. All figures here are simulated unless they say otherwise.

## The causes

| What was seen | Cause | Mend |
| --- | --- | --- |
| A root held all 300 parts, and made no total. | It had a bridge to one of its own descendants, so it did not count as the root. A strained node neither offers over a bridge nor does the root's work unasked. | A top that holds a majority is the root, also for a recount. |
| A recount never came. | It waited for a lull, since some parts overlapped. In a deploy each new process offers an idle part, so there was none before the freeze. | It waits only if it would count fewer than the lost total, and only until 9.5 s. |
| Layers that nobody could fetch | A root made them 1.8 s into its stop, and was gone 0.4 s later. | A stopping node makes no layer. |
| Old epochs lost in the scale-in | A stopping holder asked its partners, walked to three sites, and only then made offers. Under load it had made none when its time was up. | It gives each record to a neighbour, which does the rest. |
| Holders had the figures, and a watcher did not. | Before the deadline holders kept layers where only the outline's path could find them. | Holders serve what they have read, and a reader whose root is gone asks them. |
| Restarted nodes' windows lacked the epochs before their start. | A starved node skipped every refill, even for a user's read. | Only unasked refills are skipped. |
| Holders were alive, and not found. | The asker's two contacts in their region had both stopped. A patient walk spent its 3 s on those before it asked a guide. | It asks guides after one round trip, twice as many each time. |
| Readers ended on different sketches of the same nodes (real agents). | The final answer counted as a repeat if its fingerprints were the same, though a recount had other layers. | Repeats are judged by the layers. |
| A subtree had a short stripe until the next close. | Only the headline checked in after the last call. | So does a stripe that counts fewer than its headline. |
| A cell or a region stayed out of a stripe. | Its carrier had been mute, or its contacts abroad had stopped, so it took itself for the best. Only a bridge would have joined it, and a strained node uses none. | It tries its candidates again once the headline is whole enough, and takes the stripe's maker for one. |
| A whole stripe was recounted at 6 s. | The old root woke from a pause, and lacked the rolls of the total that it found. | A stripe that counts as many as its headline is not recounted for that. |
| With 1 s epochs, a stripe lacked a node after a clean stop (real agents, 1 run in 60). | The tree ignored goodbyes, and a late node takes ten times its lateness to give a parent up. | A goodbye ends a parent at once. |

## What it gave

| Deploy and scale-in, 300 nodes | Windows that lacked an epoch | Mean KB a node and epoch |
| --- | --: | --- |
| With only the first three mends, 6 seeds | 118 | 94 to 111 |
| And the hand-over to a neighbour, the holders' reads and the refill, the same seeds | 3 | 86 to 114 |
| And readers that ask holders, with old readings no longer handed over, 12 seeds | 1 | 81 to 92 |

The walk also mended the list of missing nodes. After half of 300 nodes stopped, 11 of 30 queries named them all before, and 29 of 30 after.
When nine in ten stop, the names of whole small regions still go with their watchers, and the list says that it is short.

Goodbyes took the deploy day's p99 wait at 300 nodes from 0.85, 0.99 and 0.67 s to 0.59, 0.65 and 0.62 s.

## What is left

A run of 1,000 real agents on a machine with a load of 270 lost most headlines, so it says little. But in its last epochs, with timers 0.1 to 0.3 s late, whole stripes were outlined by 6 s and no reader had them by the deadline.
One root sent 2 to 14 MB of layers an epoch, and up to 11 MB of other replies through the same pacer. I take most of those for its regions, which a strained root was made to keep (62f0ec4). A test on eight busy agents then lost two epochs' regions with one node, so that was taken back (70a38ce). The next audit of 1,000 agents overloaded its host in the deploy, with 370 to 580 KB a node against 250 to 330 in the run before, though other work ran beside both. So a strained root now keeps only regions of over 256 KB.
The layers are not mended. Readers that fail ask the root directly, and it shares its rate among them all, so none finishes early enough to serve the others. Serving them in turn is the next thing to try.

At d5c1064 the audit of 300 real agents was clean. That of 1,000, with a load of up to 135, had no violation of series or reads in epochs 3 to 13, where the first run had 51.
But readers lacked series in the three epochs after the busy hosts, while one node sent 15 to 19 MB an epoch. The first run had no violation there, so the collapse stands, and may have grown.
From the deploy on the proxy was up to 4 s late and headlines failed too, so the deploy of 1,000 real agents remains unproven.

With the aimed faults before the deploy, six simulated runs still had 15 windows that lacked an epoch, and in one run the readers lacked an epoch's series. In most that I traced the holders were alive, and a strained reader did not find them in time.

## Options not taken

- **Name a stripe's record by its layers, and not by its nodes.** A node that missed a recount would then read nothing, where now it reads the same sums with another sketch.
- **Copy a layer to a second node before its outline is sent.** That closes the last gap, a root that crashes with a layer made after 8 s. It costs every epoch a transfer before any reader can start.

## A wrong guess

I first put the missing epochs down to restarted nodes that could not refill. Counting the live holders of each missing record showed that most had none.
