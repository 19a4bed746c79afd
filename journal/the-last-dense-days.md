# What do large fleets of real agents do on 0.2.0?

## The questions for a cluster

One machine holds 3,500 agents, with equal cores and no distance, so it cannot answer these.

1. On [the dense day](a-hundred-thousand-agents.md) of 20,000, how does this release compare with ac96335f and 49d829f, taken in turn on the same 16 machines?
2. Through a cut site and a machine's power cut, on real disks, are its windows exact and final? No large run has had either fault.
3. At 100,000, on 80 machines, do minutes now turn final, and do epochs hold with the new rules for retries and slow hosts? Only if they hold are 200,000 worth running.

## The answers

**20,000 agents now hold nearly every epoch, and 100,000 hold when calm. Neither has its answer in 1.5 or 2 s with crashes.** So 200,000 were not run. No answer was found wrong.
[The performance page](../docs/contributing/performance.md#the-dense-day) has the figures. These were all the runs, twelve with the last question's, and no machine was replaced. The first 80 include the 16. They took about 295 core-hours.

### Three releases in turn

Each run had two calm closes, two with pauses, four with crashes and four calm ones. The first closes 70 s after the start.

| Run | Hold, of 12 | Failed writes | First when calm: least; median; most | The same with crashes | Most CPU that a machine lost in an epoch |
| --- | --: | --: | --- | --- | --: |
| c11643b0 | 12 | 15 | 1.8; 2.4; 4.3 s | 3.2; 3.8; 5.7 s | 54% |
| ac96335f | 1 | 8,472 | 8.8 s, in one of six | Never | 43% |
| 49d829f | 0 | 4,255 | Never | Never | 42% |
| c11643b0 | 11 | 17 | 1.7; 2.1; 2.6 s | 3.4; 5.1; 5.9 s | 57% |
| ac96335f | 3 | 4,207 | 2.8 and 2.9 s | 7.4 s, in one of four | 53% |
| 49d829f | 0 | 9,297 | Never | Never | 60% |
| c11643b0 | 11 | 9 | 1.0; 1.7; 2.8 s | 2.5; 3.1; 4.3 s | 45% |
| ac96335f | 8 | 862 | 2.2; 3.5; 3.6 s, in four | 5.1; 8.2; 9.6 s | 52% |
| 49d829f | 7 | 683 | 2.1; 4.8; 11.5 s, in four | 2.1; 2.9; 8.6 s, in three | 38% |

The short runs weigh the cold start heavily, and ac96335f recovers from it towards the end of a run. In each of our two failed epochs the answer had every node, and the fleet did not all end on it.
Regions of 500 are too small for [stepping aside](slow-hosts.md#stepping-aside), so it had no part here.

### A cut site and a power cut

955c488e ran 33 epochs on one real disk for each machine. One site's 2,500 agents were cut off for 29 s. Later a machine's 1,250 lost their power and their unsynced writes, and began to start 13 s afterwards.
Those agents wrote to a counter of their own meanwhile, and did not count as prompt. The rest held every epoch of both faults. The two epochs that failed came just after the crashes, and lacked 3 and 11 nodes. The run had 44 failed writes, which we did not match to them.

All 48 reads of the first three minutes were final, and agreed. The cut site's writes were all there.
The power went during that machine's second of writes, which had not asked for `sync`. The window has 1,300,724 of the 2,572,767 that its receipts confirmed: as much as the epoch before, 959,127, and a fifth of that second's.
That is within [what a receipt promises](../docs/settlement.md), but a sum cannot show which writes they were.

### 100,000 agents

955c488e held 17 of the first 24 epochs and the four after them, where [the last runs](a-hundred-thousand-agents.md) held 0 and 5, on other machines. One run cannot say how much is due to stepping aside or to the new retries.

| Epochs | What they lacked |
| --- | --- |
| The first | 187 nodes |
| Four with crashes | 1, 1,273, 87 and 2,272 |
| The busy processes', and the next | 11,787 and 1,258 |

In the epochs with crashes the busiest machine was 75 to 95% busy, and one lost 30 to 55% of its CPU. The run had 2,315 failed writes, and one of those costs its epoch.
Totals took 8 to 12 KB a node in those epochs, in three to five versions. [No minute was final](bugs/final-in-a-large-fleet.md#gateways-that-never-covered).

## One more question

The simulator has since shown why two neighbours can leave a gap for good, and that is mended. It also shows slow hosts that cover late. Are minutes of 100,000 real agents final now, or do those hosts keep them owed? That takes the 80 machines once more.

**They are final.** On fa3e640c and 80 other machines, all 240 reads of three minutes were exact and final, 135 to 260 s after their ends. It held 16 of the first 24 epochs and the seven after them, with 674 failed writes.

| Epochs | What went wrong |
| --- | --- |
| The first | It lacked 577 nodes. |
| Two with pauses | One node ended on another answer, and one epoch also lacked a node. |
| Three with crashes | The whole answer came after 11 s, and 1,132 to 1,773 nodes missed it. |
| The fourth with crashes; the one after the busy processes | They lacked 1 and 59. |

So what is left at this size is the epoch with crashes. Its last nodes come in so late that the revision cannot reach everyone. We did not trace which nodes those are.
