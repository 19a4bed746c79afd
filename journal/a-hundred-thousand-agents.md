# Does the dense day hold at 100,000 and 200,000 agents?

## The questions for a cluster

One machine holds 3,500 agents, with equal cores and no distance. [The last runs](twenty-thousand-agents.md) lost epochs to failed writes and to machines that lose CPU to other tenants, which it cannot show.

1. Now that the driver has priority and a starved agent decides on a write in time, do 20,000 agents hold their epochs, with folders in memory and on real disks? That takes 16 machines.
2. If so, do 100,000 on 80 machines, and then 200,000 on 160? If not, in which phase do they wait?
3. With so many machines, some always lose half their CPU. Does it help if their agents [step aside](slow-hosts.md#stepping-aside)? That takes two builds on the same 80.

## The answers

**20,000 agents held once in four runs, and 100,000 did not hold.** So 200,000 were not run. No figure was wrong.

The method is [that of the last runs](twenty-thousand-agents.md#the-answers), with [the mended driver](starved-writes-and-starts.md). These are all the runs, in their order. No machine was replaced, and the 80 include the 16.

| Agents; build | Folders | Hold, of 24 | First in calm epochs that hold: least; median; most | Failed writes | CPU that the worst machine lost |
| --- | --- | --: | --- | --: | --: |
| 20,000; about 7b6cbcca | Memory | 17 | 1.1; 1.8; 4.8 s | 1,366 | 22% |
| The same | Disk | 9 | 1.0; 1.3; 2.7 s | 3,411 | 22% |
| 20,000; about a0816ec0 | Memory | **23** | 1.1; 1.8; 4.8 s | 7 | 18% |
| The same | Disk | 11 | 1.0; 2.5; 4.7 s | 2,417 | 34% |
| 100,000; a5702c99 with [stepping aside](slow-hosts.md#stepping-aside) | Memory | 5 | 2.3; 2.4; 7.6 s | 4,003 | 56% |
| 100,000; a5702c99 | Memory | 0 | | 11,489 | 51% |

The third and fourth runs had the patch for stepping aside too, and we first gave it the credit for 23. But it acts only in regions of 1,000, those have 500, and no agent sent its message. So 17 against 23 is the machines' doing.

**At 20,000** the epochs fail while one machine loses 38 to 60% of its CPU, and recover when that ends. Of 128 reads of settled minutes all were exact, and 112 final.

**At 100,000** the median machine lost 9%, and a tenth of them over 25%. Some machine was over 74% busy in every epoch.

| | Without stepping aside | With it |
| --- | --- | --- |
| Epochs whose commonest answer has every node | 3 | 13 |
| The fewest that such an answer had | 92.4% | 95.5% |
| Datagrams of a node in the calmest epoch; in the worst | 62; 107 | 24; 113 |
| Reads of settled minutes | 160 exact, none final | The same |

Without it the fleet never had a calm epoch. That is one run each, so it suggests a gain and does not prove one.

## What is left

- **Stepping aside** was then a patch, since it cost an epoch when a region's healthy hosts all failed. That is [mended](slow-hosts.md#when-the-healthy-hosts-fail).
- **A few nodes miss the last revision.** That alone spoiled eight of the 24 epochs with stepping aside. It has since been [made rarer](the-last-revision.md) in the simulator.
- **No minute of 100,000 agents was final** two or three minutes after its end. Each said `owed: 6`. [One block of the roster was small by chance](bugs/final-in-a-large-fleet.md), which is mended.
- **Totals** take 7 to 16 KB a node in a troubled epoch, in four or five versions.
- No run had a cut site or a machine's power cut.
