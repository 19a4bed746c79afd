# A crash that passed for a stop

**Found by** a tester, on real agents. 78fb152 has it too. It is mended for a process that has reached the majority's side.

**How it showed.** A node of nine was restarted cleanly, and killed before its first whole epoch had closed. Six epochs after the stop the answers were `converged`, 8 of 8, with `departed` 1.

**Cause.** Only a counted process reports a start. One that sits out is in the total as idle, which cancelled no stop.

**Fix.** A region's account notes whose processes sit out, also beside a predecessor that is counted. If the next total has no process of such a node, and its stop was waited for, it becomes a silent node. Both totals must be a majority's.
The rules for silent nodes do the rest: the stop is cancelled, and a later start of that node cancels no other. A restart that goes well never meets the new rule. No format changed.

**Rejected, by reasoning.** An idle process could report its start. But a start cancels only the stops of earlier epochs, so it would miss a restart within one epoch, and a second report once the process is counted would cancel another node's stop.
Idle nodes could count towards the floor below which no stop takes a region. But a row has no idle node beside its counted predecessor, and a silent node would hide the difference.

**Cost.** A process that sits one epoch out, and stops cleanly in the next without being counted in it, is taken for silent and [stays expected](places-that-nobody-was-owed.md).

**On real agents** the node kept its place in 4 of 5 runs. In the other, on cores shared with 170 more agents, no total showed it as `restarting`, and `expected` fell; why it was late was not traced.
In a fleet mixed with 78fb152 it kept its place when the rest of its region was upgraded, and lost it as before when that was not (one run each).

**Tests.** `TestACrashBeforeARestartIsCountedLowersNothing` and `TestANodeThatSatAnEpochOutHasUndoneItsStop` fail without the fix.

## Processes that no total shows

**How it showed.** A process that crashed before the close of its first epoch was in no total. And if a whole region was cut off just after its restarts, no account on the majority's side had seen them. The rest said `converged`, 26 of 28, for 26 of 30.

**Fix.** A process that owes a start tells five witnesses at home and three abroad, and takes that back if it stops before it is counted. A witness at home that misses it in the roll makes it silent, and spreads its name, since other accounts would restore the stop.
A witness abroad has no roll. If the whole region is absent, it enters a hold, and no stop of that region is applied until a total shows it again. The starts are then reported as usual.

**Rejected, by reasoning.** Holding the stops of every absent region needs no message. But it misses a region that restarts whole, and a region that is retired with one crashed node would stay expected for ever.
Witnesses abroad could enter the starts themselves, but each knows only some, and they would be reported again after the heal. Greetings could carry the word, but reach other regions only after seconds.

**What failed.** A tester cut one witness off for 3 s while a new process stopped again. It missed the retraction, and the node stayed expected. The witnesses now pass a retraction on to each other for three epochs, or 30 s at most. `TestAWitnessThatMissesASecondStopKeepsNoPlace` shows it.
The same tester showed that witnesses at home which restart forget the start, as in a deploy. Telling their successors was not tried.
At first every node of a new fleet told witnesses too, since its first total had raised the count. That cost an epoch on narrow links. A process that joins before its region has any node now tells none.

**Cost.** Eight small messages for each restart, or two from a strained node. While a region is held, all its real stops wait too, since no witness knows how many starts there were. If it never comes back, they wait for `forget`. A cut-off side repeats its starts in every epoch, so after the heal those stops are usually cancelled, and the nodes stay expected until they age out.
`TestAStopBesideRestartsTakesEffectAfterACut` shows that, and is expected to fail.

**No fix is possible** for a process that starts inside a cut, or crashes before it has sent anything: the majority gets the same datagrams as after a scale-in, which must lower `expected`.
`TestNodesThatRestartInsideACutKeepTheirPlaces` is expected to fail. In a region of over 1,024 nodes the witnesses at home have no whole roll, and do nothing.

**Tests.** `TestACrashInTheEpochOfARestartLowersNothing`, `TestARegionThatIsCutOffAfterARestartKeepsItsPlaces`, `TestACutRegionKeepsThePlacesOfItsRestartedNodes` and `TestRestartedNodesThatVanishInNoTotalKeepTheirPlaces`.
`TestAStartThatEndsInACleanStopUndoesNoStop` and `TestAScaleInTakesEffectThoughItsRegionIsThenCutOff` guard against the opposite fault.
