# Do 20,000 real agents get their answer in 1.5 s?

## The questions for a cluster

One machine holds 3,500 agents at most, with no distance between them and with equal cores. [The last run](where-the-time-goes.md) waited for slower machines and for retries, so these need many machines:

1. With the cheaper agent and the new rules for retries and parents, what is *first* on [the dense day](dense-days.md), beside the code without them and ac96335f on the same machines?
2. With 1,250 agents' folders on one real disk, do the epochs hold, and are the windows exact and final?

Sixteen machines of eight cores are the fewest that hold that day.

## The answers

**No. The median calm epoch takes 1.8 s, and on real disks only 10 epochs of 24 held.** No figure was wrong.

The method is [that of the last run](where-the-time-goes.md#method), but a machine now keeps its agents until 45 s after the end, so that slower readers still have their keepers. These are all the runs, in their order.
After the second we replaced the four machines that had lost the most CPU to other tenants. An epoch with one failed write cannot hold, and writes fail when the driver starves beside its agents.

| Build | Folders | Hold, of 24 | First in calm epochs that hold: least; median; most | Failed writes | CPU that the worst machine lost |
| --- | --- | --: | --- | --: | --: |
| 48dc132b, with [stepping aside](slow-hosts.md#stepping-aside) | Memory | 12 | 1.8; 2.9; 7.3 s | 22,568 | 56% |
| efbe2039, before the work on speed | Memory | 1 | 2.2 s | 22,933 | 42% |
| 48dc132b | Memory | 22 | 1.2; 1.4; 4.7 s | 6 | 20% |
| efbe2039 | Memory | 12 | 1.6; 2.9; 7.4 s | 10,702 | 27% |
| **21b009cf, without stepping aside** | Memory | 20 | 1.0; 1.8; 3.3 s | 1,276 | 31% |
| **21b009cf** | Disk | 10 | 1.2; 1.6; 3.0 s | 5,784 | 38% |
| ac96335f | Memory | 0, or 14 but for the leftovers | Its last answers took 1.5 to 5.6 s | 12,594 | 26% |
| **21b009cf** | Memory | 18, or 19 but for the leftovers | 1.3; 1.8; 3.7 s | 1,649 | 35% |

With crashes, first on 21b009cf was 2.3 to 3.9 s in the epochs that held. A calm agent took 9 to 16 ms an epoch, against 12 to 18 before.
The machines changed from run to run by as much as the builds did. So the runs show a gain over efbe2039, and do not show what stepping aside adds.

**On the disk,** all 32 reads of settled minutes were exact and final. The first twelve epochs were short but for one, and three machines had nearly all the failed writes. We did not measure the waits for the disk.
In the last run all 32 reads were exact and none was final, which is not traced.

**The driver called 99,805 answers of the last run wrong, and they were right.** Two epochs counted one node that it had meant to kill and restart.
Five agents had outlived the run on the disk. They kept their ports, so the driver's new processes could not start, and its kills missed them.
ac96335f's run shows the same five, each alone in another format. Just two of them were drawn to die in the last run, before just those epochs, and their writes add up to that machine's excess of confirmed receipts, 481.
End every agent between runs, and not only those that the driver knows of.

## What is left

- A quiet calm epoch takes 1.2 to 1.4 s. Leaves have sent by 0.2 s, and the first total comes at 0.7 to 0.9 s.
- Half of all offers are still sent more than once, down from 82%.
- The slow epochs follow the machine that has just lost a third of its CPU or more.
- Greetings are the second largest kind in epochs with crashes, at 1 to 1.8 KB a node.
