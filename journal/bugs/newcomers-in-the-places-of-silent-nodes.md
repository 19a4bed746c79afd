# Newcomers in the places of silent nodes

**Found by** two testers, each by itself, on real agents.

**How it showed.** Four nodes of twelve were cut off and kept running. Four of the others were then replaced as the manual advises, or rebooted for 80 s each. The answer became `converged`, 8 of 8.

**The cause.** A region's count rose only to the nodes that one total showed. While it was short, a newcomer changed nothing, and the stop or leave that went with it was subtracted in full.

**The fix.** Each node knows its own region's roll. It notes who drops out with no stop or leave to explain it, and who of those comes back. At each deadline it raises the region's count to
those present and those still silent, and the ledger's merge spreads that. The ledger's own count bounds the silent ones, so `forget` and ageing remove them.

**What was weighed.** Letting every start raise the count needs no rolls, but a crashed node that comes back on an empty disk would then be expected twice. Letting such a start only cancel a later
stop has the same fault, and would leave 12 of 12 `converged` while 16 are running.

**What failed.** The first form counted a newcomer and the node that had stopped in the same epoch as two, and the newcomer then cancelled that stop too. Real agents showed 13 expected for 12.
It also wrote the silent nodes off when four reboots at once left no majority, since their stops were then applied all together.
And it went only by a majority's totals, so two testers got 6 of 6 from a deploy on one side of an even cut, and 8 of 8 after a blip. Every side now keeps places. Those that a minority kept give way to the ledger once it meets a majority, which may have seen the nodes replaced.

Testers and tests then broke it in more ways.

| How | Now |
| --- | --- |
| A node that restarted, and crashed before it was counted, was taken for both stopped and silent: 12 of 15 with all up. | Only a node that was counted can go silent. |
| Restarts in the epoch before explained the silent nodes away, and newcomers' starts hid that paused nodes were back. | Starts are matched with names: new ones first, and then those that had stopped. Matching them with nodes that had left too made a random schedule expect one too many. |
| A node that had been paused or cut off put back those that the fleet had forgotten, or seen replaced, meanwhile. | A node that has been away takes the ledger's word. |
| A process that followed a leave reported no start. Once any that followed one did, a crashed node on an empty disk cancelled another's stop. | It does so only if its saved state allows that it left. |
| Other regions heard of the rise too late, and ended an epoch on another `expected`. | It is spread as a rumour. |
| A fleet that replaced a crashed node in every epoch came to expect 94 for 7. With no majority, none would ever have aged out. | The count is raised no further than 7/4 of the nodes that are up. |

**Tests.** `places_test.go` in `lab/faults`.

**Cost.** A crashed node that is replaced under a new name is now expected until it ages out, or is forgotten. A fleet that replaces over a tenth of its nodes in that way within half an hour is `partial`. A rumour has one more byte, which 78fb152 ignores.

**What remained** was that the names were in memory alone, and that the limit of 7/4 let newcomers take places. [Both were mended later](names-that-outlast-processes.md).
