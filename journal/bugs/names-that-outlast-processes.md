# Names of silent nodes that outlast processes

**Found by** a tester, on real agents. It was what [the first fix](newcomers-in-the-places-of-silent-nodes.md) had left.

**How it showed.** Four nodes of twelve were cut off, and the other eight were restarted one by one. Four newcomers then made the answer `converged`, 12 of 12, with 16 running.
So they did if the silent nodes were a whole region, or nearly half the fleet.

**The causes.** Only a process that had seen the nodes vanish knew their names. And the count was raised no further than 7/4 of the nodes that were up, after which the names were written off.

**The fix.**

- A region's account, which is its last roll and who had vanished by then, is saved, and goes to any new process that asks.
- Each region leaves its account with a few nodes abroad. An absent region's roll is known to be empty, so they can go on with it. They give it back when the region has only new nodes.
- Two accounts are joined by bringing the older up to the newer's roll. So a process that started late still learns whose places were taken. An account that has missed a fall of the count is dropped, which keeps old disks harmless.
- The limit is gone. What it protected was the majority that ageing needs, so a majority need not outnumber the places that it keeps beyond 3/2 of its nodes. A side that had no majority gains none that way.

**What was weighed.** Taking every start beside unnamed silent nodes for a newcomer would never be too low. But a region that comes back from an outage on empty disks would then be expected twice, and be `partial` for 20 to 40 minutes.

**What failed.**

| Try | What went wrong |
| --- | --- |
| Giving names back as a rumour | On overloaded hosts regions vanish from many totals. In a deploy of 148 simulated nodes the ledger took 83 KB a node in an epoch. Names now go straight to the region, at most three times an epoch, and never from a strained node: at most 6 KB. |
| Leaving no names abroad in the first minute of a fleet of over 64 | It spared a few messages, and a region that vanished then lost its places: `TestARegionThatVanishesInALargeFleetsFirstMinuteKeepsItsPlaces`. Sending them changes which datagrams a large simulated fleet loses, which showed [a hang](a-hang-on-a-starved-host.md) and [a rare miss](a-queue-that-nothing-disproved.md) of the engine. |
| One surplus for the fleet, at 7/4 | Two regions that raised at once lost each other's share, and one absent node cost the majority. |
| Trimming an account from its oldest names | The wrong name went, and its node came back as a newcomer. When nothing says which node is not silent, all names now stay, and only their number falls. |

A tester on real agents, and random churn in the simulator, then made `expected` too low in more ways.

| How | Now |
| --- | --- |
| Nodes left in two epochs running, beside a crash. The later goodbyes made a node drop the names of all leavers. | Only those that have gone are compared with the total's number. |
| In a region of 40, six nodes left beside two crashes, and no node heard all six goodbyes. | A node that cannot name the leavers asks up to six peers in turn, and keeps only the names that both take for silent. |
| An account that did not know who had left replaced one that did. | Of two with as many silent nodes, the one with fewer names is kept. |
| A node came back with no start to report, and took a pending stop for its place. | It raises the count, unless the stop may be its own. That goes by name where possible, since the filter was wrong in 3 seeds of 100. |
| A process stopped or left while another of its name ran on, which had no start left to report. | The region's nodes see that the name is still counted, and cancel the stop or add the place. |
| Newcomers started with a quick restart of the whole fleet. Every stop was taken to have been replaced. | Only nodes that have gone can have been. |

**Tests.** `places_names_test.go`, `places_namesakes_test.go` and `places_test.go` in `lab/faults`.

**Cost.** Saved state holds up to 8 bytes for each node of the own region, and up to 2,048 names of others. A new process gets as much once. A region sends its roll abroad four times when it changes, and once a minute otherwise.
A fleet that keeps replacing crashed nodes under new names expects all of the last 20 to 40 minutes. Ledger messages and saved state have more additions, which 78fb152 ignores.

Saved state of 78fb152 has no account, but it has contacts, and in a region of up to 32 those are all its nodes. So after two vain requests for names, a node takes the contacts that are not there for the silent ones:
`TestNodesThatVanishedBeforeAnUpgradeKeepTheirPlaces`.

**What remains.** In a larger region the contacts need not hold them. A newcomer and a silent node that returns on an empty disk then send the same bytes, but for a name that nobody has, and the first needs one more place.
Always adding that place would expect twice the nodes that come late in an upgrade from datagram format 2, or in a restart of a whole fleet. `TestNodesThatVanishedFromALargerRegionBeforeAnUpgradeKeepTheirPlaces` is expected to fail.

Two fixes were tried on simulated upgrades, and neither was kept.

| Try | With four silent nodes, and four newcomers | With eight nodes that were only late, after twenty had departed |
| --- | --- | --- |
| A place with no name is never given to a node that reports a start | Right in regions of 40, 100 and 300 | All eight were expected twice, so 40 running nodes were `partial` until they aged out |
| Naming from contacts in regions of any size | Two, three and none of the four places were kept | Departed contacts were named, and five to seven places added |

A late node with its own disk knows that it is no newcomer, but its summary has no field in which to say so. Letting only a process with no saved state add the place was not built: in a new fleet every process is one, and would add a place for each straggler that had not been counted yet.

Large regions have [their own entry](names-at-the-top-of-a-large-region.md), and what random churn still showed [has another](names-that-outrank-the-count.md).
