# A counted node that was listed as silent

**Found by** two testers, on real agents under random faults.

**How it showed.** In 2 of 1,307 lists, `/v1/missing` called a node `silent` that had stopped, and that the answer counted. The answers were right.

**Cause.** Only a region's roll proves who is counted, and only its running members have it, while the epoch is in flight. Without it the asker went by numbers.
In a region of two, one node had crashed and the other was counted through its hand-over. No member was left, the crashed node was dropped for want of a second witness, and the stopped one filled the shortfall. The list passed for whole.
A node that woke from a pause did the same with an epoch that had ended. Whether the testers' two lists arose in just these ways is not known.

**What failed.** It did not recur in 21 aimed trials, nor in 300 simulated fleets that were asked 3.5 s after a close. Asking any node at any moment under random faults showed it, in 7 of 15,946 lists.

**Fix.** Without the roll, a region lists only the nodes that said goodbye before the epoch, and the list is `truncated`. The asker also uses its own roll. None of the same 15,946 lists then named a counted node.
A region of over 1,024 nodes goes by each hop's part of the roll, as before.

**Cost.** 927 of those lists were `truncated`, against 879. A region whose agents all run 78fb152 has no roll to give, so an upgraded asker does not name its silent nodes.

**Tests.** `TestAStoppedNodeThatIsCountedIsNotListedForAnother` and `TestANodeThatCrashedAfterAnOldAnswerIsNotListedAsMissingFromIt`.

**A replaced node in a whole list.** A tester lost a crashed node's name by a restart of the whole fleet, and then replaced another node under a new name. That one's old goodbye filled the shortfall.
A stop that is overdue may also be one that no majority saw, so it is still listed, but the list is now `truncated`. `TestAReplacedNodeDoesNotStandForOneWhoseNameIsLost` shows it.

**A late greeting.** A node that was back on an empty disk could take 10 s to greet a peer that knew its predecessor, and made the list `truncated` meanwhile. It now greets the [witnesses of its start](a-crash-that-passed-for-a-stop.md) at once. In 200 fleets of six, 6 lists were then `truncated`, against 11.
