# A node that was away expected one too few

**Found by** a tester, on real agents.

**How it showed.** A node left and was replaced, another left and returned, and a third crashed and restarted. Three nodes that were paused through that epoch ended on `converged` 32 of 35, and the rest on `partial` 32 of 36.
That was so in 6 of 6 fleets. With 78fb152 every node was too low.

**Cause.** A total lacks the places of the newcomers that it is the first to count beside silent nodes. Their region adds those a moment later, and each node's answer takes them from its ledger.
After the last call the ledger also gains nodes that sat the epoch out, so an answer took every idle or later starting node off the ledger's count. A node that had stayed up remembered the count from before.
One that woke or restarted had the right ledger, and took too many off. It also used the next epoch's count, which lacks the nodes that had gone since.

**Fix.** The starts that a total counts come first: an answer keeps as much of a rise as they can explain. The count that it goes by is that of the total's own epoch.

**What failed.** Taking nothing off on a node that had been away was never too low, but made it expect more than the rest in 7 random fleets of 10.
Going by that count on every node expected both a leaver and its successor, which real agents showed. A node that had the total early remembers the count, and needs no more than the present one.
The total's maker cannot keep the places first, since it has no other region's names.

**Tests.** `places_woken_test.go` and `TestNodesThatRestartInRandomChurnExpectAsManyAsTheRest`. In 600 fleets of the latter, some node expected fewer than one that stayed up in 138 before, and in none after.

**Cost.** Beside silent nodes, a newcomer that sits an epoch out may be expected in it, as it is where none is silent.
A node that was away may expect both a leaver and its successor in that epoch, and so say `partial` where the rest say `converged`. Two of six runs of random churn on real agents had such epochs.

## A cut between the total and the rumour

**How it showed.** The places travel as a rumour, which was up to 20 ms behind the total with no loss. A node that was cut off in between said 18 of 19, and the rest 18 of 20.
It has the same bytes whether the starts were newcomers, or silent nodes on empty disks.

**Fix.** From the count before the epoch, a node works out what each region has if every start adds a node or cancels a stop. If its ledger has fewer after half a second, it compares ledgers with a node of that region, and then with others abroad.
With no reply by 2.5 s it expects the higher number, until a reply or the next majority's total shows that it is in touch.

**What failed.** A first version took the count before the epoch as it was. In a fleet that is starting, idle nodes have raised that already, and 6 of 300 random schedules expected more nodes than there were. So the rule now waits until most of the fleet is past its start.
With 1 s epochs, connected nodes often had neither a reply nor the next total by the deadline, and 3 of 200 schedules expected too many. So the rule needs epochs of 4 s, and the bug stays open for shorter ones.
Asking only that region made connected nodes expect too many when its one node had a new address. So any reply from abroad will do, and the bug stays open for several regions that are cut off together. That follows from the rule, but 480 simulated fleets did not show it, so it has no test.
With half the fleet crashed, four asks could all go to dead contacts, and `TestAimedSchedules` failed. Each turn now asks twice as many peers as the last.

**Cost.** Such a node expects too many in that epoch if the starts were of silent nodes. In a fleet of over 256 nodes a region could not reply to all, so nobody asks. There a node that misses the next total expects the higher number, and only in its final answer.

**Tests.** `TestANodeThatIsCutOffAsItGetsATotalExpectsAsManyAsTheRest`. `TestANodeThatIsCutOffAsItGetsAShortEpochsTotalExpectsAsManyAsTheRest` is expected to fail.
