# A root that died with a late revision

**Found by** a tester, on real agents.

**How it showed.** A node was back 4 to 4.9 s after a close. The stripe's root added it, and was killed within 0.1 s. In 6 of 44 such trials that epoch's labelled metrics were gone for every node.

**The cause.** The revised outline was out, and its new layer was nowhere. The root's children check on it 2 s later, and need over a second more to be sure. By then it was 8 s, and too late for a recount that counts fewer.

**The fix.** A holder that gets no reply about a revision has the root tested at once, as a reader does. A stripe that was revised late may then be given up until 10 s, but only by a node whose fetch has failed. Without that condition every crash soon after a late revision would bring a late recount, though most leave copies.

**What failed on the way.** Allowing the mark until 11 s did little, since a late recount could still not count fewer. Waiting for a holder's second failure left 3 of the 13 losses in 204 simulated crashes, and the first leaves none.

**Test.** `TestAnUnreadStripeOutlivesARootThatDiesWithALateRevision`. On real agents none of 56 trials then lost them.

**Cost.** Such a stripe's count may fall up to 2 s later than before.
