# One quorum for all that cannot be undone

## The problem

Three rounds of testers each broke the last fix for `final`. The rule for a quorum guarded only the read. A mere majority could age a node out, cover vacant ids and make a process awaited, and both sides of a cut can have a majority. So a side that grew or restarted made itself a quorum.
On real agents a minute was final with 1 of 1,000,001. The random schedules could not find that, since they never added a name.

## The rule

It is in `roster/quorum.go`, with its invariant. Only a quorum's total ages a node out, lets a node cover vacant ids, or makes a process awaited. It takes two in a row to admit a voter.
The separate rule for receipts is gone, and so is the count of departed nodes in the rule for a fleet that starts: a node that stopped earlier watches for those that ran on.
A majority still sets floors, judges clocks, finds nodes silent, and lets stopped ones depart from `expected`. All that can be taken back.

## Options

| Option | Result |
| --- | --- |
| One total admits a voter | A node that changes sides carries its peers' part across. A review had a false final in 16 runs of 30. |
| Stopped nodes depart only in a quorum's totals | Built. A scale-in just before a restart of all then stayed `partial` for good. |
| A quorum need not outnumber silent nodes that newcomers have relieved | Built for the review, and passed 400 schedules. It is unsound by reasoning: such nodes still vote when they return. Cut off two of five, move a third to them, and start two beside the rest. That is now a test. |
| A quorum outnumbers all that have yet to age out | Sound. But at 2% of crashes in each epoch they are 240% of the living, and no minute is ever final. |
| Votes end after 30 epochs, and a quorum need not outnumber nodes that have missed more | Built, and landed. Our test crashed pods at even gaps. A tester crashed them by chance, and six lost their quorum for good within 100 epochs. So did three beside one pod that kept crashing, and two of three in a deploy. |
| **Votes end when quorums have gone on without them for a lease, of 3 to 30 epochs by the fleet's size** | Chosen. None of 18 fleets of 6, 10 and 20 lost its quorum in 200 epochs at 2%. |
| Every restart of a former voter watches for all | Built. A fleet in which some node is always restarting never turned final. |
| A majority ages nodes out of live answers, and only windows wait | Not built. A side's lower count can win the first census after a heal, and make a false quorum. |

A lease that short cannot run by the clock, or any outage would end all votes. So a voter that is out of quorums is *dormant*, and [wakes only beside witnesses](dormant-votes.md).

Pods that crash in their third epoch, one in each, still outnumbered four steady nodes. So a new node is on trial for two epochs, in which one miss ends its vote. Its peers wait for two: with one, a tester made two quorums by a single change of side. And a total that has no voter and lacks nobody admits its nodes at once, or such a fleet would never have had a quorum.

Reading found one more way in. Two of five that gain 27 newcomers have 90% of the fleet that they know, as a fleet that starts has. So a node that has lost half of its last quorum's voters begins the watch, and newcomers take that over.

A node whose `--forget-after` is longer than its peers' said `awaited` after they had given it up. Its label now has its setting, and it ages by the longer. In a large fleet its neighbours fetch that label in the third silent epoch, and pass it on. An overloaded neighbour does not.

## The price

| Event | Needs an operator |
| --- | --- |
| Half of the voters are lost within a lease, and some stay away | Yes. Live answers stay `partial` too. |
| All stop cleanly, or have no quorum for 20 minutes or a longer `--forget-after`, and some node never returns | Yes |
| Deploys under old or new names, scaling, a restart or power cut from which all return, 2% of crashes in each epoch | No |

The first two look just like the losing side of a cut. After nine epochs the agent reports `no_quorum`, with the `forget` commands that end the wait, and windows name the same nodes.
A new process is awaited one epoch later. A label is about 9 bytes longer, and a silent node's entry always has it.

| One run each, simulated | be262857 | With the rule |
| --- | --- | --- |
| The real day, 1,000 nodes: wait at p99, and bytes for each node | 3.26 s, 9.28 KB | 3.26 s, 9.26 KB |
| The starved day, 1,000 nodes | 12.23 s, 5.13 KB | 12.76 s, 4.86 KB |
| The queue run, twelve seeds: wait at p99 | 0.82 to 1.08 s | 0.68 to 1.02 s |

No promise was broken in those. Seven real agents were upgraded and rolled back under load while a node aged out, and each minute was final and exact.

## The oracle

`faults.TestRandomSchedulesAreTrueToTheirReceipts` has no model of the protocol. It cuts, moves nodes between sides, stops, crashes, adds names, starts nodes alone, swaps folders and mixes `--forget-after`.
It found [a node that ran alone](bugs/a-node-that-ran-alone.md), and then the waits that our first fix for that caused. In one schedule a total that crossed a cut renewed the lease of a node that was already cut off, so that takes two in a row too.
It lets the figures of written-off nodes change with no sign, since a live answer can bring them ahead of their rows.

## What is left

[Dormant votes](dormant-votes.md#what-is-left) has that.

## A test that met the price

`faults.TestNewcomersDoNotTakePlacesWhoseNamesAreLost` crashes 69 of 70 nodes, and brings 63 back on empty disks. It demanded that the other six age out. But one voter among newcomers is also what a cut-off node sees while an autoscaler surrounds it, and that gave two quorums.
The test now demands that the places stay, and that the commands of `no_quorum` end the wait. `faults.TestAPlaceWhoseNameIsLostAgesOutInAQuorum` holds the ageing of such places.
