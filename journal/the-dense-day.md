# A storm in the simulator

100,000 real agents answered in 6 to over 10 s for a minute after their first faults. The simulator had 200,000 nodes whole in a second.
This is what it lacked, and what it then showed. [The storm](the-storm.md) has the real runs and the cures.

Simulated figures repeat exactly. CPU times are from a virtual machine that lost up to half its CPU to other tenants, so they are rough.

## What the simulator lacked

The dense day has the real run's shape: 40 regions in eight cities, 10% loss, 624 nodes on each host of eight cores, and calm closes before the first fault.
*First* is the slowest 1%'s wait for an answer that counts every prompt node, in each epoch with faults.

| Model | Nodes | First | Datagrams a node |
| --- | --- | --- | --- |
| Equal cores at 170 µs an event, and 15,000 datagrams a second for each host | 10,000 | 0.7 to 0.9 s | 23 to 49 |
| 25,000 a second, and each handler's wall time on top | 30,000 | 0.7, 3.0, 2.4 and 4.4 s | 51 to 149 |
| **Chosen:** 25,000 a second, cores that take 1 to 3 times as long, bytes charged, and 100 pauses | 2,500; seed 2 | 3.1 to 4.0 s | 68 to 102 |
| The same on seeds 1, 3 and 4 | 2,500 | 1.0 to 3.2, 2.3 to 6.3 and 1.3 to 3.0 s | 47, 79 and 52 on average |
| Real agents at e316995f, in a second run | 100,000 | 2.2 to 5.7 s | 63 to 127 |

**The missing thing was inequality, and not the root's arithmetic.** Wall time looked like the answer, but most of what it added was the stalls of the machine that ran the simulator.
That is what rented hosts have too, so the chosen model has it by rule: of sixteen cores, two take 1.5 times as long, two twice, and one three times.
The busiest real host was 3.4 times as busy as the median one.

A small fleet needs a large one's faults *per region*. At 0.1%, most of its regions lack nobody, and so nobody greets their nodes.

**Bytes.** Beyond what any event takes, the handlers of roots and gateways took 60 to 130 ns for each byte that they sent or took, and one gateway's 280. A byte costs a 1,200th of an event, which is 140 ns.
The simulated root of 30,000 nodes took 0.09 s in a calm epoch, as the real root of 100,000 did.

**What it does not show.** No simulated epoch was as bad as the first real run's 10 s. A slow core here holds up 78 nodes that a real scheduler would move.
And a further datagram costs about twice the 0.2 ms that real agents showed, so the day is a stress. With `--cost 100us` it is near real fleets of 10,000, with series and without.

## What feeds the storm

Each row takes one mechanism out of 80e8932e, by a throwaway edit. These are means of five epochs, with the plan `ppkkk` on 2,500 nodes.

| Without | First on seeds 2, 3 and 4 | Datagrams |
| --- | --- | --- |
| Nothing | 3.5, 4.1, 2.0 s | 87, 79, 52 |
| Greetings at a total that lacks nodes | 2.6, 2.8, 1.9 s | 44, 44, 44 |
| Waits that stretch by over 20 ms an exchange | 2.1, 2.2, 2.0 s | 76, 81, 51 |
| Both | 2.2, 2.2, 2.1 s | 47, 45, 43 |
| Both, and the spacing of revisions, and slow verdicts on peers under strain | 2.3, 3.1, 2.1 s | 71, 64, 52 |
| Regions' own totals, search and the backstop | 3.1, 3.4, 2.0 s | 74, 78, 51 |

- **Greetings start it.** They double the datagrams, and take the strained nodes from a fifth to three fifths. At 30,000 nodes they sent a few popular contacts 3,500 datagrams each, which overflowed their sockets.
- **Stretched waits carry it on.** A parent remembers the worst delay for 20 s, and waits up to ten times that for a child that is paused or dead.
- **Rival totals and search follow from a late root,** and removing them cures little. They had been the first suspects.
- What is left is the spacing of revisions. They came at about 0.5, 0.8, 1.2 and 2.5 s, so one prompt node that missed the third cost 2.5 s or more. Revising sooner for everyone wakes the fleet so often that nothing is gained.

## The root's own work

A profile of the real root of 100,000 had 22% of its time in searching rolls key by key, and 20% in the collector. Adding up summaries was 3%.

`BenchmarkRootOfLargeRegions` gives a root 40 regions of 2,500 nodes through ten gateways, and then 1,000 latecomers. The times are of single runs of ten epochs.

| Change | An epoch | Allocated |
| --- | --- | --- |
| None | 417 ms | 117 MB |
| Rolls are compared by runs of keys, since they differ in few places | 297 ms | 115 MB |
| A peer's books share the pile's roll, and grow once for each offer. No news is worked out for a region of which the peer knows all. | 119 ms | 33 MB |

Neither changes a byte that is sent. For a roll of 5,000 keys, the first made `Minus` 4 times as fast, `Append` 5 and a `Pool` 17.
A quarter of what is left is one copy of a region's roll for each latecomer, and another quarter is making the totals.
