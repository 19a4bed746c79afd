# Reports that disagree

**The problem.** About one random schedule in a thousand found a wrong `expected`, and two more ways for it to be too low had been reasoned out. [The roster](the-roster.md) has the terms.

Entries join, but a maker gets only tallies, and must choose one. Nearly every fault below is such a choice.
A copy of the test with 30 faults a schedule, at most 2.5 epochs apart, failed in 14 of 9,050, against about 1 in 2,500.

## Too low

| Fault | Rule now |
| --- | --- |
| The winning report took over the loser's number of names. Three nodes that had lost their disks in a cut won by their later version: `converged`, 4 of 4, for 17. | A copy vouches for a fall only as far as its own count. |
| A region restarted from disks that lacked a node's return, and outranked the maker's copy, which had it. | In a small fleet, a node's own higher count stands if it has news of a running node, or if the other copy would lower the floor and has had fewer names. |
| Among many sites, all unnamed places aged by one clock. A stretch that went late aged out with an earlier one: 65 for 84, and 41 on the cut-off side. | They age in turns. |
| Sites that had aged out came back as others went, and stood for their places: 92 for 100. | A floor that old stands for none. The count is then 102 until all are back. |
| Nodes that started on 25870f5 during the upgrade took silent nodes' places: 40 of 40 on real agents. | That release saves its region's roll, which we had overlooked. It is read now: 40 of 42. |

A region with a stale floor no longer stands for nodes that only a minority has shown. We could not make that case fail beforehand.

## Too high

| Fault | Rule now |
| --- | --- |
| A new copy took a peer's number of names, but not its dates, so a restarted node was added. | Its digests cover the dates. Small fleets also report blocks in which a process has just started. |
| Keepers that had stood in during a cut were unknown to the steward, and confirmed their own count for over 20 epochs. | They compare with the steward. |
| Once winners borrowed no names, a revision added the epoch's newcomers to a floor that had them: 15 for 13. | Nothing is added to a floor that is as new as the epoch. |
| A reviser that lacked some regions' floors counted their places again as unnamed. | It leaves those to their regions. |

## Too high for a while

The test first bounded a count by all the names there had ever been, and demanded more only at a schedule's end. 8f0e1450 even let any node that had lost its disk beyond a cut be expected twice. That hid the faults below.
It now demands in every epoch that a node goes when its time is up, and that no side expects one twice. `-flurry` adds faults in quick succession.

| Fault | Rule now |
| --- | --- |
| Copies that had missed a leave agreed with the census that they had supplied, and outranked those that knew of it for up to seven epochs. | A copy that was right and has had every roll since keeps its rank, whatever the census says. Among equals a node's own wins, since the sender's news came with the report. |
| Nodes that restarted 0.8 s before a cut had the floors, but not yet the names, and so took themselves for newcomers (6002465). | A node asks for the names as soon as it gets the floors, and asks the same peer. |
| After a heal, each side's report lacked the other's names for an epoch. | The first offer to a peer from the other side has the whole block, up to 64 entries. |
| An old disk with a slightly later sighting restarted a silent node's wait. Only the copy that had counted the misses knew that they came after it. | An entry says when its misses began. |
| A copy from disk went on from its old number of misses, which no digest covers. | A copy that has never been right is sent all silent entries. |
| A newcomer that started just after a close sat that epoch out, and took its own sighting for [an earlier process](a-name-with-two-processes.md). So windows were owed, and its leave was never announced. | Such a sighting is marked. An earlier first epoch is also news now, since a copy without it seemed to lack a name. |
| The rumour of a `forget` missed the region that it was for. | A region that sees a fall which lowers nothing asks for the floors. |

Two excuses are left, and the checker proves each from the nodes' own state. A restarted node may be expected twice if no copy on its side has its name. And a stop does not count while its process awaits a namesake that the schedule has really crashed.

We first blamed lost goodbyes for most of these. Their entries are now retried too, but we have no schedule that only that mends.

## Fresh schedules

| Code | Schedules, from seed | Too low | Stays too high | Too high during a fault |
| --- | --- | --- | --- | --- |
| e10c37fd | 5,000 from 1000000 | 0 | 0 | 1 |
| Just before 8f0e1450 | 3,950 from 3000000 | 0 | 0 | 3 |
| 8f0e1450 | 5,000 from 4000000 | 2 | 0 | 0 |
| 5f96b90a | 5,000 from 6000000 | 0 | 0 | 1 |
| c47f4c9c, with the stricter bounds | 900 from 8000000 | 0 | 0 | 0 |
| 0336f1a1 | 250 from 8100000 | 0 | 0 | 0 |
| c47f4c9c, with only keepers holding other regions' names, and `-flurry 20` | 375 small fleets from 7200000 | 0 | 0 | 0 |

No run of 5,000 has been clean yet, and none has been finished since the last mends. One takes about three hours of CPU.
Before those mends, `-flurry 20` failed about one schedule in a hundred, none of them too low.

On the starved day, seeds 81001 to 81005 with and without series, 70 of 80 epochs were whole at 1ba4ff63, against 71 with 25870f5. All the others were the spike's. Forty days of churn last passed at 5f96b90a.

## What failed

- **Letting every stale floor stand only for its own count** is safe, but `fuzz --mode sites --seed 4042` then expected 157 of 156. Parts can arrive without their floors.
- **Proving copies right by the fingerprint** did not shorten the leave inside a cut of `fuzz --mode mixed --seed 880363` at 6e744c84. Nor did sending the leave again.
- **A steward that pushes whenever the census overrules it** did not shorten a case in which stale keepers undid an ageing for seven epochs.
