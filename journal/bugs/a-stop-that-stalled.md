# A stop that stalled lost its records

**Found by** a tester, on real agents.

**How it showed.** A fleet of one was replaced by a new node. The old one exited within half a second of SIGTERM, and the labelled metrics of up to 47 epochs were gone. That happened in 4 of 12 stops on busy cores, and in 2 of 3 with one pause of 250 ms.

**Cause.** A successor gives up its first read of a record as soon as the reply is overdue, since another giver may do, and then declines the offer. A stopping node could not tell that from the refusal of a peer that is stopping too, and made each offer only once.

**Fix.** A peer whose copy has failed says so, and is offered the record again once nobody else is left, up to eight times.
A patient first read would have served too. But in a mass stop it would keep heirs calling nodes that have gone, while other givers of the same record wait.

**Test.** `TestAStopThatStallsOffersItsRecordsAgainToItsOnlyPeer`.

**Cost.** Such a stop takes as long as its stalls. A successor of 78fb152 does not say why it declines, and is not asked again.
