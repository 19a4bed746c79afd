# Clean stops took 15 s once a fleet was an hour old

A stopping node offers its history to a peer. The peer asks for the giver's inventory, fetches what it lacks, and answers.
It let its waiters go once no gap of its own could be filled. A peer with a full hour has no gap, so it let the giver go before the inventory had come.
That was harmless until 0e40afc, which made "no inventory yet" a failure, and made a stop wait up to 15 s for a success.

No test saw it, since a fleet under an hour old has gaps from before its start, and no fault test stopped a node in an older one.

The peer now holds its answer until the inventory has come or failed. Answering yes at once when there is no gap would be quicker by a round trip, but a node
that took part in an epoch and got no answer counts that as no gap, and the giver may have the last copy.

`faults.TestAStopIsQuickOnceTheHistoryIsFull` runs for 65 simulated minutes first. It failed before the change.

My first fix tied each waiter to one ask for the inventory. A giver that offers again is asked afresh, so its earlier waiter watched a list that nothing emptied, and three tests of mass stops failed. A waiter goes by the giver's latest ask.
