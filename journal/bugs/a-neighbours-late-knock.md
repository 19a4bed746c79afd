# A neighbour's late knock put off the seed's trial

**Found by** `TestANeighboursKnockDoesNotMakeAPrivateAddressReachable`, which failed twice on a very busy host. It passed 64 runs of 64 on a calmer one.

**How it showed.** Of four nodes behind one NAT, three became guests after 0.5 s, and one after 2.6 s. The epoch in which that one changed its address was `partial`, 2 of 6. Epochs lasted 1 s.

**Cause,** by reading. A node holds one trial of its address at a time. If a neighbour's welcome overtakes its knock, the neighbour is the witness, and a seed's welcome in that moment was dropped.
The knock then proved the private address, and tests rested for 2 s. That fits the times, though the order of the datagrams was not recorded.

**Fix.** Peers whose knocks are missed during a trial wait for their turn. It costs a hello when a knock is lost.

**Test.** `TestANeighboursLateKnockDoesNotPutOffTheSeedsTrial` fails without the fix.

**Still open.** With a third public node and epochs of 5 s, a tester saw one node of four take 2.6 to 3.4 s in 10 starts of 10. On e10c37fd it was 4 of 5.
So there is a second cause, and it may be the one that failed the test. A guess is that the neighbour's knock comes before any seed has been tested.
