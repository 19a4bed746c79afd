# The roster

**The problem.** The ledger kept a count for each region, and guessed who was behind it from a 28-bit filter, goodbyes and witnesses. It had grown from 931 lines to 3,168 through about ten corrections,
and `recall` had a second account of who was missing, with watchers of its own. Five known issues remained, and three more were found:

- A crashed node never aged out while others of its region were replaced under new names.
- After two waves in which half of a fleet crashed and was replaced, the rest took itself for a minority for good.
- After a deploy, `missing` said of crashed nodes that they had stopped cleanly.

Each correction had patched one way in which a count loses who is in it. So the names are now kept, and the counts derived. [The design](../docs/contributing/design.md#the-roster) describes the result.

## Why not simpler

These were settled beforehand, by argument and with a model that played whole epochs.

| Option | Why not |
| --- | --- |
| Every node holds every name | With 2% restarting, the changes alone come to about 96 KB a node and epoch at 200,000 nodes. |
| Counts with versions | Each side of a cut adds two nodes to twelve, and neither 14 is right. |
| Incarnation numbers | An empty disk has none. Time is shared to within half a second anyway. |
| "Silent since now" as a state | A stale holder would write it over a tombstone. Silence is counted beside the stamp, and never moves it. |
| Tombstones that just expire | An old disk revives their nodes. Hence the horizon. |

## What changed from the first design

The first design sent each block's absent keys up to the maker, gave blocks and floors the epoch as a version, and had blocks of up to 1,024 in any region. Only the last was built and measured before it was dropped. The rest lost on paper.

| First design | Now | Why |
| --- | --- | --- |
| Absent keys go up, and merge by union. | A report of about 12 bytes for each block | A cut or a mass stall makes the lists as long as the rolls, at the top of the tree and just when it is busiest. The price is that two reports do not add up. Entries ride with them, so they differ for an epoch at most. |
| A copy is vouched for if its version is the floor's. | It is if it has ever had as many names as the floor counts. | A region that missed one total would stay behind the floor for the whole ageing period. Keepers would also need a message in every epoch. |
| A region that is not vouched for expects its floor plus its names. | The more of the two | A node that restarts on an empty disk inside a cut would be expected twice, which the checker rightly refuses. |
| Floors are dated. | They count their falls. | That takes one byte in a total and not five. A fleet that has lost its memory has no falls, so its count never beats a higher one. |
| An adopted key gets a flag. | A counted key proves only that its node was up when the epoch opened. | That is true of adopted keys too, so rolls stay as they are. |
| A holder that has missed a roll clears its marks. | Each entry counts the totals that have lacked it. | Counts join by maximum. A time with no majority pauses the wait, and no longer restarts it. |
| A majority is judged against the period's largest total. | It need not outnumber silent nodes that a newcomer has followed. | A largest total that expires lets a part that was cut off in two steps age the rest out. One that does not blocks a scale-in. |
| Blocks of up to 1,024 in a large region | About 80 to 170, which is the tree's second level | With one block for 1,100 nodes, the first two totals cost each node 14.8 KB, against a ceiling of 5. |
| Every node holds names. | In a fleet of over 64, four nodes do for each block. | `expected` needs only keys, which the rolls bring anyway. A cold start would otherwise send every name to every node. |

## Wrong guesses

- **Any copy that agrees with the last census is up to date.** A stale copy abroad agreed with the count that it had itself supplied, and so outranked the region's own for good. One random schedule of 300 showed it. A report from home now comes first.
- **A leave may lower the fleet's size as soon as a total shows it.** A total that lacked one node then looked whole, so a guest that had missed the revision never asked for it. Leaves and stops take effect at the next close.
- **Digests can be compared with every total.** A large fleet's first total tells no rolls, so every copy differed, and each node sent 1.6 KB of entries. They are compared only where the roll has come.
- **A miss can be joined like any other field.** A peer whose clock was ahead had counted it already, so it was counted twice.
- **Newcomers and stops pair up within a block.** In a large region they seldom share one. Reports therefore carry the spare newcomers, and the maker nets them.
- **A quicker stop is only better.** Without the watchers' goodbyes, nodes exited before a lost refusal had been repeated, and one peer waited 5 s for them. They now stay for that.
- **A keeper that stops should pass on every copy.** In a deploy on saturated hosts, the exchanges that followed took the CPU that records needed. Over six draws, 124 stops took more than 3 s, against 77 with the ledger.
  It now passes on only what no steward can, and 42 do.
- **A node is new in the first epoch that a copy knows of.** To a copy that was made from one roll, all are. In a mass stop, 43 nodes took over from each other, and the survivor expected one of them.
  Within an epoch it now takes a node that stays to replace one that was there before.

## Results

| | Ledger | Roster |
| --- | --- | --- |
| Real day, 1,000 nodes, seed 5: mean and busiest node, an epoch | 9.19 and 77.2 KB | 9.03 and 73.5 KB |
| The same: first answer at p99 | 0.521 s | 0.519 s |
| The same: a node's state | 135 KB | 132 KB |
| Tests of `expected` inside `known.Bug` that now pass | | 8 |
| 400 fresh schedules of churn and cuts: `expected` too low, too high | 0, 2 | 0, 0 |

The three new faults above are gone on real agents too. With `smallFleet` set to 0, so that only keepers hold names, 200 more schedules pass.

## Two kinds of fault in the first roster

It had about a dozen wrong answers. Each was one of two mistakes.

**A copy claimed more than it could know.** "It has had as many names as the floor counts" does not say that they are the same names.

| Fault | Rule now |
| --- | --- |
| Six newcomers to a cut-off region of six outranked its keepers: 70 of 70, for 70 of 76. | A report is from home only once its copy has been right, and newcomers that all sit out cannot make it so. |
| Six newcomers asked only one another for names, and then outranked the one old node: 8 for 14. | A new copy asks up to four peers, until it has names that are as old as the floor. |
| A copy that was made from one roll took running nodes for newcomers, which replaced a stop. | A sighting by a copy that has never been right dates no newcomer. |
| In a large region, a copy that had missed five stops seemed to have had more names, and won. | Names do not rank two reports from home there. |
| The maker aged another region's nameless places by its own setting. | The region's own report says when they have aged. |

**A fact was held in one place, or was dated by the wrong event.**

| Fault | Rule now |
| --- | --- |
| The count of misses went with a region's disks. | Copies abroad count on, but bury nobody. |
| An absent region's keepers replaced one another every minute, and crashes came every 30 s. | They compare in every epoch. |
| A crashed steward had no successor for ten epochs, since its neighbours had no cause to try it. | Who is steward goes by the roster too. |
| A tombstone had its node's last stamp in that copy, so a copy with a slightly later one revived it. | It is dated one ageing period back. |
| Such a stamp also restarted the wait. | Misses that all came after a sighting outlast it. |
| A node that lived for 2 s was known only to a keeper, and began to age when its block heard of it, 15 epochs later. | It has missed all the rolls in a row that the copy has seen since its stamp. |
| A site of one left, and a keeper that had not heard of it kept it expected: on busy real agents for five epochs, which stayed owed. | A total in which a whole region leaves tells its keepers. With those cut off from it, the next count was still too high in 1 of 6 fleets, against 4. |
| A stop went into copies that were about to be dropped, and its keepers had stopped too. | News renews a copy for six epochs. |
| A label was dated by its process's start, so a dead clone's won for good. | It is dated by when it was last given, and is given again when a clone goes. |
| `--keep` chose names once. | The order stands for an hour, as a number. |
| Names stayed with the keepers of blocks that had been split or widened. | Those pass them on later in the epoch. Having the steward do so at once failed: the new keepers may not have the total yet. |

Three other mends lost on paper.

- **Bury all the absent for `--keep`, and leave the places to the floor.** They would have no names in `missing`, and the region's count could not fall meanwhile.
- **Where names are lost, add every unknown name to the floor.** A fleet that restarts on empty disks would then expect twice its size, have no majority, and never age.
- **Take the contacts that 25870f5 saved for the names that it lacks.** It keeps 16 that are down for ever, so a fleet with churn would be too large after each upgrade.

## Checking it

The general checker allows any `expected` from the nodes lately counted up to all that ever started. So it cannot see a newcomer take a silent node's place, or a node that never ages out.
`TestExpectedIsNeverTooLowAndDoesNotStayTooHigh` knows each name's history, and bounds each region's count in every epoch. After the faults it demands exactly the running nodes.
It excuses what it can prove to be [a limit](../docs/limits.md#what-no-design-can-tell): an unheard restart, an answer from a side whose processes are all newer than the cut, and a fleet that may have no majority, where it runs `forget`.
It found three of the faults above in its first 1,000 schedules. `-schedules` sets their number, and `-seed` the first.

| Run | Too low | Too high |
| --- | --- | --- |
| 1,450 schedules from seed 100000, as [lost names](#where-names-are-lost) were being mended | 1 | 1 |
| 5,000 from seed 200000, at 65578f5f | 2 | 3 |
| 900 from seed 400000, with all seven mended | 0 | 0 |
| 400 from seed 500000, at 999169ef. A floor that a minority had raised was held to its old sum, which is mended. | 0 | 1 |
| 19 schedules of 110 nodes in 86 sites, judged by their sum | 0 | 0 |

About one schedule in a thousand has found a fault, so more are likely. No run of 5,000 has been clean.

`BenchmarkFortyDaysOfChurn` failed on day 35 at 65578f5f: a disk of over 30 days passed for an earlier release's, so its node replaced nobody. It passes at 1d41729f, where seven nodes had 360 names, and with another seed at 13626a13, without settlement's step.

## Where names are lost

Newcomers still took the places of silent nodes whose names were lost: 40 of 40 after an upgrade, for 40 of 44. A copy was believed once it had *as many* names as the floor, and newcomers made up the number.

| Option | Outcome |
| --- | --- |
| Keep the count, and call the answer `partial` | `expected` stays too low. |
| A filter of the names in each floor | It grows with the fleet, and each false match is a count that is too low. |
| Raise the floor itself for each unknown name | One late report from a keeper would leave the count too high for the whole ageing period. |
| **Date the floor, and count later names apart** | Built. They are `Added`, which goes back to zero when the older names turn up. |

The objection to adding unknown names was that a diskless fleet would expect twice its size and never age. Two things answer it. Each added name relieves a lost place, so a majority is what it was.
And a floor has a 28-bit sum of its keys, so a region that comes back whole is known at once. A total carries the sum only when it changes, and each report is five bytes longer.
What remains is too high: a part of a region that returns on empty disks, which the kept state cannot tell from newcomers.

Wrong guesses, all shown by `TestADeployOnCollapsedHostsGivesNoWrongStatus` or the tests in `places_lost_test.go`:

- **Only keepers hold copies abroad.** So does every node that adopts a summary or hears a goodbye. Such a fragment took a stopping or restarting node for a newcomer, which gave 92 for 90.
- **A disk's names are as good as the floor's.** That of a node which had been replaced stood in for its replacement.
- **A floor is a floor, added nodes and all.** A side that had doubled its count then found no majority in the first total that had the names again.
- **A new copy that has the census's count is right.** A lone newcomer's agreed with its keepers' count of the node before it, and then outranked them. It needs the sum too.
- **Once the floor has a later date, any names from before it will do.** Eleven restarted nodes passed for a floor of eleven that had another in it. A copy whose sum differs lacks at least one.
- **So an absent region adds nobody.** Newcomers whose first, idle parts missed the total had told the keepers, and were not expected. Keepers' word counts once a majority has found the names lacking.
- **Repeating the sum every 30 epochs keeps it in step.** A restarted node's floors had the same digest, so it kept its stale one. The digest now covers it.

## With thousands of regions

Blocks never grew with the fleet, but floors and contacts did: 5,000 nodes in 250 regions held 418 KB each.

| Option | Outcome |
| --- | --- |
| A floor for each of 64 groups of regions | Every total still has 64 counts, and a group's sum hides a lost region behind another's newcomers, as the ledger did. Not built. |
| All floors on the few nodes that may make totals | Any node may, inside a cut. A new root would also have to fetch them within the epoch. Not built. |
| **One floor for the fleet, and regions' floors in the reports** | Built. The maker needs no memory, and `Roster.count` runs as before. |

The fleet's floor less the reported ones is what no report accounts for. By subtraction alone, every floor that had missed a change would leave an error there for good. So the fleet's floor also has the sum of its regions' ids, and a census with that sum has no remainder.
While there is one, a stale floor can only make it too high. In the epoch in which it first arises, a region with a stale floor is taken to be unchanged, since most are. That [could make it too low](reports-that-disagree.md).

Wrong guesses, on the real day with 1,200 nodes in 400 sites and in the tests of many sites:

- **Lines can follow the reports back down.** Mates swap no children's reports, so 174 of 240 nodes never got theirs, and windows stayed owed. Mates now get their children's, and a node that still lacks its own asks a neighbour. That costs 2 bytes a node and epoch.
- **Three keepers keep a region in the census.** One of 400 dropped out in an ordinary cut. All six neighbours now report its floor.
- **A node can turn wide with its first such total.** After an upgrade, a maker that had done so dropped its floors while others did not yet send theirs: 121 expected, for 70.
- **A line can have its number on the ring.** A region that came late then changed all the others. It now names the next region, and one that is as reported takes 7 bytes in place of about 22. Totals fell from 4.6 to 4.1 KB a node, with other changes to the tree.
