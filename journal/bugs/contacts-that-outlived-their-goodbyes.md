# Reads of the past timed out on nodes that had exited

**Found by** `faults.TestStrainedStopsWaitForTheLastCopiesOfTheirRecords`, once other changes had redrawn its losses. Ten of twelve nodes stopped on stalling hosts, and half a minute later a survivor could not read 14 of 28 epochs.

**Wrong guess.** We looked for a hand-over that had been cut short. Every record had been handed over, and the third try read them all.

**Cause.** A goodbye marks a contact as down, and any later datagram marked it as up again. A stopping process still acknowledges after its goodbye, and on a slow link earlier datagrams are overtaken. So the survivor took eight contacts to be live, of which one was, and its searches waited for the others.

**Fix.** A datagram from the process that said goodbye leaves its contact down. It also dates that knowledge, so that a peer which missed the goodbye cannot undo it. The node's next process is heard as before.

**Test.** `member.TestAContactThatHasSaidGoodbyeIsDownUntilItsNextProcessIsHeard`. The fleets' test failed in two of eleven draws of its six fleets before, and in none of ten since.

**Cost.** None was seen. A contact whose goodbye is lost still seems live until it has been tried.
