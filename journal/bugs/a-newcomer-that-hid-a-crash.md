# A newcomer hid a crashed node from `/v1/missing`

**Found by** a tester, on real agents.

**How it showed.** An answer of 7 of 8 lacked a node that had crashed and was back 0.2 s after the close. The list had only a newcomer that sat out that epoch, in 4 of 4 fleets.
Under churn a few lists also named a node that was counted: one that was paused just after the close, one that had restarted cleanly, and one that had left.

**Cause.** Nothing that the asker had could prove whether a node was counted. A watcher that has just started, or is in another region, has no roll, and nor may a node's next process.
So the asker guessed by numbers: it listed a node that had restarted since the close only if its region's shortfall had room. The newcomer, which is not yet expected, took that room.

**Fix.** A query fetches each region's roll from a member, beside the scan. Whoever is in it is not listed, and whoever is not needs no room.
Where there is no roll, in a region of over 1,024 or among agents of 78fb152, each hop drops the nodes that its own part of the roll counts, and the list is `truncated` if it rests on a node that sits out and a doubtful one was dropped.
A region's last node takes the roll with it when it leaves, so a leave is also judged by its time. A new process gives its own account in a scan, since it may have no watcher yet.

A newcomer could also fill the place of a crashed node whose watchers had all crashed too, so that a short list was not `truncated`. A process now says if neither its disk nor a peer knows of an earlier one, and it then fills no place.

**What failed.** At first a node that had restarted since was still dropped if silent ones filled the shortfall. In 2 of 300 simulated fleets one of those had left, and its goodbye was lost.

**Tests.** `TestACrashedNodeIsMissingThoughANewcomerSitsOut`, `TestNewcomersDoNotStandForCrashedNodesWhoseNamesAreLost` and `TestTheMissingListFitsTheAnswerThroughChurn`. In 300 fleets of the last, lists omitted a node 1,061 times and named a counted one 12 times. Now none does.

**Cost.** One more ask for each region that is scanned, with a reply of under 8 bytes a node. A newcomer that starts after the close is listed as `restarted` if its region is short. A node that is back on an empty disk, and that no peer remembers, makes the list `truncated` while it sits out.
