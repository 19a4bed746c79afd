# Survivors that met and forgot each other

**How it showed.** 98 of 100 nodes stop just before a close, with no loss. The two that stay are not each other's contacts. Both take all 98 summaries, and each ends on its own total of 99.

**Cause.** Those that stop [introduce the survivors](the-last-survivor.md), and each called the other and was answered. But that only offered the peer to the table of contacts, whose places at that distance were held by nodes that had stopped unheard. So the ladder never had it as a candidate. A total of 99 is a majority's, so nothing searched, and the sweep tries one link a second, nearly all of them dead.

**Wrong guess.** That the roster had caused it, since the test's three fleets had passed before. Of 60 fleets, 16 failed before the roster and 15 after. The three had been lucky.

**Fix.** A peer that answers such a call is given to the engine as a hint, like those in the reply to a probe. None of the 60 fleets fails. A node that is told of no peer does as before.

**Test.** `TestTwoSurvivorsThatDoNotKnowEachOtherEndOnOneAnswer`, unchanged.
