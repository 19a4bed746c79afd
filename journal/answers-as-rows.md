# Final answers as rows

## The problem

With settlement, the fleet kept its past in two ways. Rows healed by one rule, and the hour of final answers had a mechanism of its own:
inventories, a search through up to 64 peers, six archivists, totals kept in trust, heirs at a stop, and a file for each epoch.
It had made every stop take 15 s once a fleet was an hour old. Labelled metrics and breakdowns had holders, with their own repair and hand-over.
The aim was to delete all of that. Only the first part could go.

## What was built

**One more shelf,** with a row for each epoch, whose weight is the nodes counted. "Keep the heavier" is then "take the best answer".
Every node already has each total, so it makes the row itself. That is also its saved history. Only the five keepers and the total's maker compare rows,
and about 64 nodes after a restart or a heal, so no node's work grows with the fleet.

The live rows could not serve. They are periods, which lack the regions' counts, the stripes' fingerprints and the caveats. And only one node makes them, so one crash would lose an answer that every node had shown.

**Stripes from live rows.** A stripe's live row now holds its slice of the total as it is, and becomes a period when it is decoded.
A reader whose holders have nothing joins the slices again, and gets the same bytes. So labelled metrics outlast a restart of the whole fleet, and a small fleet's are no longer gone after 12 minutes.

| Change, by itself | Lines, without tests | What else it gains or costs |
| --- | --- | --- |
| Answers as rows | 646 fewer, 441 of them in the protocol | The stop's wait for an heir could go too. |
| Stripes from live rows | 175 more in the protocol | No message more unless holders fail. |

Settlement's bytes for each node and epoch, simulated, before and after the first change:

| Day | Before | After |
| --- | --- | --- |
| Calm, 10 nodes | 1,260 | 1,303 |
| Calm, 100 nodes | 969 | 975 |
| Bad, 500 nodes, three seeds | 1,140, 1,220, 1,210 | 1,160, 1,240, 1,220 |

The live path's bytes on those bad days were 8.55, 8.79 and 8.49 KB before, and 8.71, 8.88 and 8.55 after.
On the starved day, with five fresh seeds, 38 of 40 epochs were whole against 35 for 25870f5. With 100 series a node both had 35.

## What could not go

Each part was switched off in turn, with both changes in place, and some tests of promise D34 were run.

| Switched off | What failed |
| --- | --- |
| The holders' hand-over at a stop | 7 of 8 fleets that had only clean exits could not read some epoch by region. |
| Their repair | All 3 fleets whose nodes crashed one at a time failed to keep their past. |
| Holders of labelled metrics, leaving the live rows | 6 of those 8 fleets with clean exits, and 3 of 4 windows read at the end of a line of nodes. |

No row has a single epoch's regions. Live rows are made only at a beat, and only by the root, so the holders' copies cover the seconds before that. A read of rows also goes through one relay at most, while a record follows any chain.
So unread labelled metrics still cost three copies.

Breakdowns as rows were not built. A stripe's can come to megabytes in each epoch, and they would share settlement's pace, its ceiling on disk and a stop's time with confirmed writes.
The root would also send a whole copy, where it now sends under half.

## What went wrong

- **Nodes that shared never stopped.** They waited until the keepers had every row, and there always is one that is not yet final. With that, and every keeper offering each answer, 100 calm nodes sent 1,104 bytes each.
- **New ties were sent answers that they already had.** With large totals on 2 Mbit/s links, settlement's bytes rose from 82 to 148 KB, and a node missed two deadlines. An answer is now only offered.
- **A crash at the deadline lost that epoch,** since rows are synced later than files were written. An answer is now also stored when the next epoch closes, lighter than any recount of it.
- **A row made during a heal was neither offered nor in any check.** A mass restart 30 s later left 42 nodes with the minority's answer. A heal now starts a check.
- **A young fleet looked like a cut.** Its first answers count under half of the later fleet, so newcomers listed them in `lacks`. An epoch that had all the nodes it expected now shows no cut.
- **New keepers passed an empty shelf off as the history,** for some seconds after a scale-out of real agents. The old search had asked many peers for a reason. A read now weighs up to twelve other nodes' rows beside the keepers'.
- **One disk was no longer enough past 64 nodes,** since its node might be no volunteer. The others now read the weights of the keepers' rows, and volunteer at rising odds while some are lacking. A peer's uptime, in spare bits of each reply, spares them that read after an ordinary restart.

The wrong guess was that most of `recall` was the history's. About a quarter was. The rest gets a breakdown off the busiest node within a round trip, and to any reader.
