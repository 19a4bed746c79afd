# A neighbour's late knock put off the seed's trial

**Found by** `TestANeighboursKnockDoesNotMakeAPrivateAddressReachable`, which failed twice on a very busy host. It passed 64 runs of 64 on a calmer one.

**How it showed.** Of four nodes behind one NAT, three became guests after 0.5 s, and one after 2.6 s. The epoch in which that one changed its address was `partial`, 2 of 6. Epochs lasted 1 s.

**Cause,** by reading. A node holds one trial of its address at a time. If a neighbour's welcome overtakes its knock, the neighbour is the witness, and a seed's welcome in that moment was dropped.
The knock then proved the private address, and tests rested for 2 s. That fits the times, though the order of the datagrams was not recorded.

**Fix.** Peers whose knocks are missed during a trial wait for their turn. It costs a hello when a knock is lost.

**Test.** `TestANeighboursLateKnockDoesNotPutOffTheSeedsTrial` fails without the fix.

**A second cause.** A tester still saw one node of four take 2.6 to 3.4 s. A node's first hello goes to one seed, and if that is the neighbour, its knock made tests rest for 2 s before any other seed was asked.
Hellos to seeds that have never replied now test the address regardless. That costs one knock for each seed.
With the neighbour as one of two seeds, 6 of 12 real agents took 2.6 to 3.3 s before, and all 12 took 0.5 s after. A first trial with three public nodes showed nothing either way.
The test is `TestANeighboursEarlyKnockDoesNotPutOffTheSeedsTrial`.
