# Minutes of a large fleet that did not turn final

**Found by** [100,000 real agents](../a-hundred-thousand-agents.md). All 320 reads of minutes that were two to three minutes old were exact, and said `owed: 6`. At 20,000 nearly all were final.
There were three causes. Each is a rare event at one node, which a large fleet always has somewhere.

## A block that is small by chance

Six is one for each epoch, which is what a minute owes if all nodes have delivered and some ids are [not covered](../owed-by-name.md).

**Cause.** A node covers the vacant ids around it only if it has its block's names. No census gives the size of a block in a region of over 1,024 nodes, so the test was three quarters of the mean.
Blocks go by hash. With that run's names, one of 640 had 115 nodes where the test wanted 117. At 200,000, one of 1,280 would have had 114. So no minute could ever be final, on any hosts.
The run's records were gone. We computed the blocks from its names, and a simulated region with such a block then owed 6 for each minute.

| Option | Outcome |
| --- | --- |
| A lower share | Not built. Six standard deviations under a mean of 84 is a third. A copy that lacked the names of a cut-off half would pass, and cover them. |
| Trust a copy once the census has all names | Not built. A keeper abroad can have supplied them, while the copies at home are new. |
| Send each block's size in the total | Not built. It is 1,280 more numbers at 200,000 nodes. |
| **Skip the test after a roll of 90% of the region, if the census lacks no names** | Kept. The old test lets nearly every copy pass that lacks a tenth, too. |

A small block's covers still wait while over a tenth of its region is absent, and are made up afterwards.

**Test.** `faults.TestALargeRegionWithASmallBlockTurnsFinalUnlessANodeIsCutOff`.

## Crashes in a row

With 2% of the nodes crashing in every epoch, a minute owed nothing after 90 s, but was not final for up to two minutes more.

**Cause.** Rows that make up for a crash are not logged. So a process made them again if its predecessor had made any in its last minute, and each crash in a row reached further back.
A new process [marks the sums that it changes](final-on-both-sides-of-a-cut.md#a-keeper-that-had-been-down) as one-sided for 40 s. The longest run of crashes in the fleet thus set the delay.

**Fix.** They are made again only if they had not reached the disk. That removed a timer.
The other way was to stop marking the sums of clusters and blocks. It was not built, since it weakens what keeps a final minute from shrinking.

**Test.** `faults.TestANodeThatKeepsCrashingReopensNoOldMinute`.

## How long a minute takes

These are simulated at 10% loss, one run each, with a read every 10 s. Crashed nodes are back within 3 s. "Unequal" has 100 nodes on a core, one core in eight at half speed, and a cold start.

| Nodes; crashes in each epoch | Final after its end, before | With both fixes |
| --- | --- | --- |
| 1 region of 1,100 with a small block; none | Never, in 190 s | Not timed |
| 2 of 1,100; 2% | 120 to 180 s | Not run |
| 4 of 2,000; 2% | 160 to 220 s | 120 s, in 4 minutes of 4 |
| 1 of 2,500 with a small block, unequal; 2% | Not run | 120 to 130 s |
| 4 of 5,000 with a small block, unequal; 2% | Not run | 120 to 130 s |
| 2 of 1,350; 12% for 21 epochs | Not run | 120 to 180 s |
| 40 of 70; the same | Not run | 120 to 180 s |

A minute with a crash is never final before 120 s.

## Gateways that never covered

**With both fixes, [100,000 real agents](../the-last-dense-days.md) still had no final minute.** All 221 reads were exact and said `owed: 6`, two to four minutes after their minutes' ends. So the small block was a cause, but not the only one.
`waiting_for` counted 4 for the first minute and 6 for the next two, and had no names. That is two or three gaps of vacant ids. A whole block would have given 32.

A gap stays if the node at a block's edge, or both neighbours of a gap, never cover it. A node covers only at a close at which its copy of the names is not marked as behind.
We printed the nodes that had not covered for six epochs, in simulated fleets of 5,000 in two regions:

| Day | Such nodes |
| --- | --- |
| Ordinary, at 10% loss | None |
| Unequal, with slow cores at 1.2 or 1.5 times the cost | 2 and 11, for one epoch |
| Unequal, at twice the cost | 306, of which the last covered after 13 epochs |

Those that we looked at were strained, and put off their exchanges. We took that for the cause and wrote a patch for it, which was wrong: two regions have no gateways.

**Cause.** A healthy simulated fleet of 48,000 in 40 regions had ten such nodes, in five pairs of close ids, all in one region. A gateway sends straight to its region's best, so no rider comes from its own block.
Each close marked it as behind for that, just before it would have covered. Its exchange was answered a moment later, in vain. Gateways are the nodes nearest to a point, so the two of a pair can be both neighbours of a gap.

**Fix.** An answer to an exchange, from a node of the same block, counts as a rider does. A gateway then covers at every other close. That fleet of 48,000 had no such node afterwards, and the same waits and mean bytes.
On 100,000 real agents, all 240 reads were then exact and final.

**Test.** `faults.TestMinutesTurnFinalThoughTheTopOfALargeRegionHearsNoNeighbour` has one region of 1,100 and 39 of three. It failed in three draws of three without the fix.

## What is left

- A strained node puts off its exchanges, and so can cover two minutes late.
- Under steady crashes, some rows of nearly every minute take 90 s to reach the history. We guess that a cache's one keeper crashed with them unsaved, and that its senders learned so only with the next minute's rows. Two such losses in a row would take 150 s.
- A final minute was `owed` or open again for 20 to 30 s in two of the runs. That fits a crash of a keeper, but was not traced.
- In `TestAMinuteWhoseRowsWereLostWithAllTheirKeepersTurnsFinal`, what stays uncovered is the vacant ids between the two lost regions. A region's write-off covers only its own ids. To cover up to its neighbours needs to know which regions ran then, and the roster has only those of now.
