# Whom a window waits for

## The problem

With ac96335f and no operator:

| Fault | What users met |
| --- | --- |
| One `--ephemeral` pod is killed, and its name returns on an empty disk | None of 21 later minutes turned final. |
| One machine vanishes | No later minute was final for eight days. After 20 minutes nothing named it, and `owed` was 0. |
| A site stops cleanly, and boots before its uplink | It refused writes for the whole outage. It took StatsD, which final windows then lacked. |

A majority hears the same from a site that is retired by SIGTERM as from one that has started again inside a cut. So no design has all three of these: windows turn final at once after a stop, such a site takes writes, and final windows are whole.
ac96335f gave up the second, by signing off. That needed a flag in every datagram, a file on disk and a refusal, and still had three known issues. We now give up the first. [The manual](../docs/settlement.md#whom-a-window-waits-for) has the rule.

## Choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who ends a wait? | The node's neighbours in the roster, when it ages out. Its tombstone lasts an hour, so whoever is its neighbour by then does it again. | A node that sweeps the history. A cover has 16 ranges, and a large fleet has thousands of gaps at once. |
| How is a write-off counted once? | It lies on the node's own shelf, whose sum sees that node's rows too. Any number of neighbours may write it, and a late delivery undoes it. | A count in the neighbours' rows, which doubles, and cannot be taken back. |
| How do minutes add up to distinct nodes? | Each period says how many stay written off past its end, and a seam subtracts those. | A set of ids, which would be 13 KB a minute if 5% of 200,000 nodes vanish in an hour. |
| Where do names come from? | A gap in a cover begins and ends at an awaited id. The reader asks that block's keepers for the label. A node that has aged out gets one claim with its name, which outlasts the roster. | A name in every row, which costs bytes on a calm day. A row for each silent node and minute, which costs most in a large cut. |
| How does a neighbour know that a node is ephemeral? | From its label, which it fetches while the node is silent. With none, it waits. | From its rows. When 30% of a region vanish, 3% of the shelves lose all three keepers. |
| A live answer counted a node, and its row was lost | The write-off ends that debt too, and each series keeps the larger view. | To stay owed. Any newcomer's StatsD makes a minute's views differ, so a large fleet's minutes would hardly ever be final. |

None of the rejected options was built. They were set aside by these estimates.

## Results

In the simulator:

| Run | Result |
| --- | --- |
| An hour of 100 ephemeral nodes, of which half are replaced and 5 vanish, with the usual `--forget-after` of 20 minutes | Every minute was final, the slowest 20 min 18 s after its end. |
| 3,000 fresh schedules: 1,200 `settling`, 1,380 `settling-ageing`, 240 `settling-dated` and 180 `settling-restarts` | No final window was short, and none miscounted its write-offs. 11 failed otherwise: see below. |
| Settlement's bytes a node and epoch on the real day, the starved day and behind a queue, one seed each | 1.50, 1.21 and 1.47 KB, against 1.50, 1.23 and 1.45 before |

It did not delete more than it added. Without tests, the rule took out 544 lines and put in 1,416.

## What failed first

- **A write-off from the last sighting.** 9 of the first 400 ageing schedules stayed owed. A node that dies just after a cut takes along its covers of the vacant ids for that cut. So a write-off reaches back by `--forget-after` and three minutes, and covers the ids around the node too.
- **A clean stop does the same.** A node that is replaced inside a cut leaves gaps that no name explains. Its entry now says from when, and its successor or its neighbours cover them.
- **A stop that only the rows know of.** If all nodes crash just after a stop, their saved rosters have that node up. Neighbours now read a lapsed node's rows before they leave it awaited.
- **Old minutes opened when a paused node returned.** It had no answer for the last epochs, took itself for cut off, and marked its sums as one-sided. A restarted node did the opposite, and let a stale sum pass for final. Both now keep their last verdict until they have had an epoch.
- **A false exit status of 6.** We first blamed two keepers that relied on each other. In fact a busy node skips sums under two minutes old, and one of those turned two minutes old during the stop.

## Still open

- Four of the 11 schedules pass since: two stops that were lost in a crash of all nodes, a crash on a full disk, and a failed read. The others, all of `settling-ageing`:

  | Seed | What happens |
  | --- | --- |
  | 627444476, 781622093 | A node stops without its disk, and nodes that hold its rows lose theirs within seconds. The minute stays owed. |
  | 497052634 | A lasting node leaves while it hears nobody, and stays awaited. |
  | 578677795 | At 60% loss the engine takes over three minutes of CPU, which ends the run. Not traced. |

- Of 300 later schedules of `settling-ageing`, 294409766 leaves two node-epochs owed after a crash of all nodes. Not traced.
- At 5c802d6f, 3,000 fresh schedules were begun, in the same mix, and nine were cut short by a time limit. Seven of the rest failed, all of `settling-ageing`. None broke the rule for final windows, and only the first is traced:

  | Seed | What happens |
  | --- | --- |
  | 364091532 | Windows by region lack four writes, of which no row survived. Their node stopped 15 s before a mass crash, and [had left only two copies](bugs/a-stop-that-left-one-copy.md#two-copies-until-the-minute-ends). Both lost their disks. The minute was owed, and not final. |
  | 364091572, 364091552, 497784401, 141672651 | `written_off` is one too high. |
  | 337448285, 792720436 | A few epochs stay owed by a crashed node, which they name. |

  The hour of 100 ephemeral nodes still had every minute final, the slowest 20 min 13 s after its end.
- Those four, and three later seeds with a `written_off` that the checker refused, had three causes:

  | Seeds | Cause | Outcome |
  | --- | --- | --- |
  | 179726084, 770033 | The write-off was right. A crashed node's last row had reached one keeper, which crashed before its sync. The simulator's record still had the row as kept. | A crash now takes such rows out of the record, so the checker demands the write-off. 364091572 and 364091552 pass too, and were not traced. |
  | 179725936, 497784401 | An ephemeral node loses power on a full disk, which has cost its log the table. Its next process wrote its predecessor off. | It makes up for that one, as a lasting node does. Until the roster is up to date it awaits it, so a second restart meanwhile still ends in a write-off, and not in a lasting debt. |
  | 141672651 | All nodes crash soon after one has left, and forget that. | [Mended](bugs/a-leave-that-all-rosters-lost.md). |

- Each write-off has the tree add up about 40 minutes again. That was not measured in a large fleet, where some node always vanishes.
