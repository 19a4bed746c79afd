# A site signed on by a datagram, and a fleet signed off to nobody

**Found by** independent tests of the core, the clients and the operator's tools, in [the fix for a start inside a cut](stops-that-hide-a-restart-in-a-cut.md) and [its mends](a-fleet-that-never-rejoined.md). No release had those.

| What showed | Cause |
| --- | --- |
| A site booted while it heard the others, and they did not hear it. A final minute had 120 of 160 confirmed writes. | Any datagram from an awaited node ended the refusal. |
| Four nodes of five were restarted twice within an epoch, while the fifth was dead. All refused every write for good. | A process with no counted epoch signed off though no peer stayed, so none was left awaited. |

Random stops of a site in the simulator then showed a third fault: the site confirmed writes in a cut, and a final minute lacked 24.

**The common cause.** Signing on and off each went by its own signs, and none of them showed that a peer which runs had heard this process.

**Fix.** Both go by one event: a reply to this process from a node that is awaited. A stopping node says in each datagram that it is not.
A stopping node signs off only for a reply to what it sent during its stop. That peer stops later if at all, so nodes cannot sign off to each other in a ring, and the last to stop stays awaited.
The rule for brief runs is gone, and so is the use of the hand-over's takers.

| Other option | Why not |
| --- | --- |
| Sign off after every stop | A fleet with over a tenth dead would refuse all writes after each restart of the rest. |
| Sign off for any peer that is heard, and has not said that it stops | Two that stop together can each miss the other's word. |

These were argued, and not built.

**Cost.** A node that refuses writes sends one short message a second while it hears an awaited peer.

**On a full disk.** An independent test of the core then stopped a site with one disk full. That node's state still said that it was awaited, so it signed the whole site on, and a final minute again had 120 of 160.
A sign-off now also makes an empty file, which needs no block and outlasts a kill during the stop. The next save deletes it. `TestAgentsThatRefuseWritesStopARollout` has such a disk.
A tester of that found that on a disk which stayed full the file outlived the sign-on, so the last to stop refused writes too. Even a failed save now deletes it once the node has signed on: `TestASignOffEndsThoughTheDiskStaysFull`.

**A crash just after a sign-on.** With one node of three dead, a tester restarted A, stopped B, and killed A within 2 s. B had signed off to A, whose sign-on was not saved yet, so both refused writes. be0be60f does that too.
A sign-on is now saved at once (`TestASignOnIsSavedAtOnce`). That leaves the time of one save, or for ever on a disk that fails. `forget` of the dead node ends it.
That rest is **open**, and `TestAFleetTakesWritesAfterACrashThatLostASignOn` is expected to fail. A could say that it is awaited only once it has saved that. But B, if it stopped meanwhile, would then stay awaited in its own eyes while A relied on its stop, which gives a short final minute. That was argued, and not built.

**What is left.** A disk that is read-only or hung takes no file, as `TestASiteThatStoppedOnAReadOnlyDiskTakesNoWriteInACut` shows. Such a node could keep its stop to itself. That was not built: it would have to wait for the disk before each stop, and would do nothing for a snapshot or an empty disk.
A stop whose word gets out, while no reply gets back, has [its own entry](a-stop-that-got-no-reply.md).

**Tests.** `TestASiteThatHearsTheFleetAndIsNotHeardTakesNoWrite`, `TestRestartsLeaveSomeNodeAwaited` and `TestASiteThatHasStoppedTakesNoWriteInACut` fail without the fix. The last two also passed on 300 fleets each, at 10% loss.
