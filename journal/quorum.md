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
| **Votes end after 30 epochs, and a quorum need not outnumber nodes that have missed more** | Chosen. By reasoning it bears up to about 3% in each epoch. Lasting nodes of a fleet of up to 64 keep their votes for `--forget-after`, as before. |
| Every restart of a former voter watches for all | Built. A fleet in which some node is always restarting never turned final. |
| A majority ages nodes out of live answers, and only windows wait | Not built. A side's lower count can win the first census after a heal, and make a false quorum. |
| Votes end only when a later quorum has gone on without them | Not built. It would spare the second row below. Totals would need the age of their oldest and newest vote, and it still fails if a newcomer brings the later roster. A proof needs numbered sets of voters. |

Reading found one more way in. Two of five that gain 27 newcomers have 90% of the fleet that they know, as a fleet that starts has. So a voter that has lost half of its quorum begins the watch, and newcomers take that over.

A node whose `--forget-after` is longer than its peers' said `awaited` after they had given it up. Its label now has its setting, and it ages by the longer. In a large fleet its neighbours fetch that label in the third silent epoch, and pass it on. An overloaded neighbour does not.

## The price

| Event | Needs an operator |
| --- | --- |
| Half or more crash at once, and stay away | Yes. Live answers stay `partial` too. |
| All restart, or have no quorum for as long as votes last, and some node never returns | Yes |
| Deploys under old or new names, scaling, a restart or power cut from which all return, 2% of crashes in each epoch | No |

The first two look just like the losing side of a cut. After nine epochs the agent reports `no_quorum`, with the `forget` commands that end the wait, and windows name the same nodes.
Of 100 `settling-ageing` schedules, whose votes last 30 s to two minutes, four now end so. All four had ended by themselves.
A new process is awaited one epoch later. A label is about 9 bytes longer, and a silent node's entry always has it.

## The oracle

`faults.TestRandomSchedulesAreTrueToTheirReceipts` has no model of the protocol. It cuts, moves nodes between sides, stops, crashes, adds names, starts nodes alone, swaps folders and mixes `--forget-after`.
It found [a node that ran alone](bugs/a-node-that-ran-alone.md), and then the waits that our first fix for that caused.
It lets the figures of written-off nodes change with no sign, since a live answer can bring them ahead of their rows.

## What is left

Two totals make a false admission need two changes of side in a row, which is unlikely and not impossible. Votes are counted and not named, so a restored snapshot can vote twice. A false `forget`, or seeds that all start on empty disks, still make two quorums.
