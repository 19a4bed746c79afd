# Names that outrank the count

**Found by** a tester, on real agents, and by random churn in the simulator.

**How it showed.** Two nodes of 14 had crashed. Two others ran `leave` inside a cut and started again, while two newcomers joined on the other side. After the heal the answers were `converged`, 14 of 14, for 16.
A restart inside a cut that left no majority made `expected` one too low too. So did one newcomer on each side of such a cut, and with no cut, a node that left in two epochs running beside a crash.

**The causes.** Each side had added two places, and a merge keeps only the higher count. In the restart, the stop reached the ledger by name, and its start did not.
What made both last is that a region's account of silent nodes gave way to the count: whenever that fell, it dropped as many names, the oldest first.

**The fix.** The count now gives way to the names.

- An account keeps its own record of each epoch's leaves and stops. One that it has seen explains no silent node. One that it has missed explains only a node that the epoch's filter holds.
- Leavers are in that filter too, with other bits. That replaces the names that neighbours took from goodbyes, and the asking of six peers for them.
- An account is cut down to the count only after `forget`, ageing, or a fall whose cause it has not seen.
- In every epoch of a majority, the count is raised until it holds the counted nodes, the silent ones and the stops that are still open. A stop that would take it lower is cancelled.
- That waits for one epoch after a heal, and three after a gap, in which the node asks peers for a better account, and its ledger learns whom the majority has replaced. It does not wait if the other side had no majority.

**What failed.**

| Try | What went wrong |
| --- | --- |
| Keeping names only while a node stayed with the majority | Where no side had one, every node cut its account down at the heal. The restart on real agents was still one too low. |
| Taking an epoch's stops as seen if the numbers agreed | A side's own stop hid the majority's, whose node passed for silent and got a second place. The filters are compared too. |
| Setting a gap's leaves only against the nodes that went in it | A silent node that had returned and left again stayed silent in an old disk's account. |
| Keeping whichever of two accounts had more silent nodes | One that was worked out across a pause, from filters that were nearly full, had wrong names, and spread them. The one with no gap is now kept. |
| Taking every node that was back, and in the filter, for a missed leaver | In a region of 259 the filter held six by chance, so six leavers stayed silent. No more are taken than have reported a start. |
| Setting each newly learned stop against the newest names | Stops that were pooled a few at a time went to names that earlier ones had explained, and five stoppers stayed silent. |
| Trusting no fall just after a heal | Three old leaves fell due at once, and two crashed nodes were dropped. |

A node that had left and came back on an empty disk reported no start, and could pass for a crashed one. It now finds itself in the filter.

Random churn later showed one more case, in 1 fleet of 1,100. After a cut of over six epochs with no majority, both sides' leaves fell due at once, before any account was sure of a majority. Each took that for a fall of unknown cause, and dropped a crashed node: `converged`, 13 of 13, for 14.
An account now loses no name to a change that it had explained before its own ledger applied it.

**Tests.** `places_cut_leave_test.go`, `TestANodeThatLeavesTwiceTakesOnlyItsOwnPlace` and `TestRandomTurnoverTakesNoSilentNodesPlace` in `lab/faults`.

**Cost.** A wrong name now raises the count by itself, so mistakes are on the high side, and last until it ages out. A leaver's summary has up to four more bytes. An account has one more addition, which 78fb152 ignores.

**What remains.** An epoch's leaves, stops and starts each merge by the larger number, since two totals may hold the same node. So leaves on both sides of a cut count only once: `TestLeavesOnBothSidesOfACutAddUp` is expected to fail.
The filter could tell the two sets apart only by chance, and a wrong guess would make `expected` too low.
It also left `expected` too high in ways that have [their own entry](places-that-nobody-was-owed.md).
