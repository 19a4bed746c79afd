# A stop that was heard, and got no reply

**Found by** an independent test of the roster. It is mended for a small site that is the smaller part of its fleet, and **open** for others.

**How it showed.** Two agents of seven stopped while their datagrams got out and none came in. They then started inside a full cut, and confirmed writes. The others' minute was `final` with 295,853 of 416,417. e10c37fd does that too.

**Cause.** A node [signed off only for a reply](one-reply-signs-on-and-off.md), but the fleet relies on a stop as soon as it hears of it.

**Fix.** A stop that gets no reply now does one of two things, and each is safe.

- A node that has been without a majority for three epochs keeps its stop to itself until a peer replies. The fleet takes that for a crash and awaits it, so it may restart inside the cut and take writes.
- Any other has spoken before it can know. It signs off if it hears nothing from most of the peers that were lately running.

A healthy stop sends what it did before. On real agents that minute now has 291,429 of 291,429. If the link has been deaf for 30 s, it stays `owed` until the heal.

| Other option | Why not |
| --- | --- |
| The fleet relies on a stop only once the node has confirmed the reply | Argued only. The word is in the stop's first summary, and e10c37fd acts on it. So every stop would have to wait for a round trip first, and a fleet that stops together would pass for crashed. |
| Save "may have been heard" before every stop | Argued only. No node would stay awaited, so a fleet with over a tenth dead would refuse writes after each full restart. So would a site that restarts inside a long cut. |
| Go by the stop's own guess that the fleet is stopping | Built. It missed a site of six among nine. |
| Sign off if over a quarter of the peers are silent | Built. With one node of five dead and 10% loss, one lost goodbye left all refusing writes, in at least 20 of 200 fleets. With "most" that was 0 of 600. |
| Take a node for cut off after two epochs | Built. One node of a deploy on saturated hosts then kept its stop to itself, and `TestWindowsOutliveADeployAndAScaleInOnBusyHosts` failed. Three is also how long a majority vouches for a clock. |
| Let an overloaded host take itself for cut off | Built. Two dozen stops of a deploy on collapsed hosts then kept silent. Such a host now speaks, so it may refuse writes after a restart in a long cut too. |
| Take every silent contact for a peer that may have heard | Built. Nodes that had been dead for minutes passed for such peers, so the roster now rules those out. |

**Cost.** If a cut begins, or most nodes crash, within three epochs before a site's stop, that site refuses writes until the heal or a `forget`. It took them before. Real agents took writes again within 6 s of the heal.
So does a site that stops again within three epochs of a restart inside a cut.
The last nodes to stop inside a longer cut are owed until they are back or forgotten, even if a neighbour returns.

**What is left.** A deaf site that is most of the fleet cannot tell itself from a fleet that stops beside a few dead nodes. Of 44 simulated schedules, 7 still gave a short final minute, all with a site of six among nine.
A kill within the first second of such a stop leaves no sign-off either.

**An independent test of the fix** found two more, and both are open.

- A site of 22 among 56 still gave a final 87,862 of 734,603, and one of 10 among 40 was exact. Contacts are mostly at home, so a large site's own nodes outvote the silent ones. To count home and abroad apart may mend it, at the price of more refusals, and was not tried. `TestALargeSiteThatHeardNothingAtItsStopLeavesNoFinalMinuteShort` is expected to fail.
- The fix made this one: of three nodes one stops, one crashes, and the last stops within three epochs. The two then refuse writes until the third is back or forgotten. The last cannot tell that from being deaf. We kept the fix, since a refusal is the lesser harm. `TestTwoOfThreeTakeWritesThoughTheThirdCrashedBetweenTheirStops` is expected to fail.

It found a third, which is mended. In a young fleet of three regions, one node had been dead for four epochs when the others restarted. They refused writes in 6 fleets of 20.
The roster had not marked that node as silent. A node whose whole region the last majority's total lacks is now ruled out too. Our first mend looked only at the last two rounds, and cured under half of the simulated cases.
`TestAFleetThatStopsBesideADeadRegionTakesWritesAgain` holds it.

**A lead, with no test.** While overloaded hosts kept silent, `TestADeployOnCollapsedHostsGivesNoWrongStatus` failed in a way that has nothing to do with stops. A process that started 1.8 s before a deadline showed 39 nodes, and its final answer had 47. That came 317 ms after the deadline, where the checker allows 258.
No answer that was marked final changed. It looks like its predecessor's fuller answer behind a late timer. That was not mended, so another draw may show it.

**A sign-off with no state.** A reading of the code found that the file which notes a sign-off was heeded only beside a readable state. It now counts by itself.

**Tests.** `faults.TestAStopWithNoReplyLeavesNoFinalMinuteShort`, `TestASiteThatHeardNothingAtItsStopTakesNoWriteInACut` and `TestASignOffOutlastsTheSavedState` fail without the fix.
`TestAFleetThatStopsBesideADeadNodeTakesWritesAgain` and `TestAForgetEndsTheRefusalOfASiteThatStoppedAsTheRestCrashed` bound the refusal. `TestMostOfAFleetThatHeardNothingAtItsStopLeavesNoFinalMinuteShort` is expected to fail.
