# An unread stripe, and its root's next process

**Found by** a tester, on real agents.

**How it showed.** Only a stripe's root was killed, 0.1 to 0.2 s after it had made its total, and started again within 2 s. In 19 of 54 such crashes that epoch's labelled metrics were gone for every node, for good. A restart of the whole fleet 0.2 to 0.6 s after a close did the same in 8 of 159. It never happened while anything read them, and most tests have a reader.

**The cause.** The outline was out, and no holder had copied the figures yet. The new process answered its children, so none saw a silence. The holders' requests were refused, but only a reader's failed request had a stripe counted afresh.

**The fix.** A process that gets the outline of a layer which its predecessor made asks the holders for it, and gives the total up if they bring nothing in 2 s. A holder that is still refused after four requests has the way to the root tested. Silence is still not enough for it, since a recount may count fewer.

**What failed on the way.** The second rule alone left 8 of 264 simulated crashes. The new process took the outline from a child, and the two promised each other the figures until it was too late.

**Tests.** `TestAnUnreadStripeOutlivesARootThatCrashesAndIsBackAtOnce` and `TestHistoryHasALayerThatIsGoneCountedAfresh`. A former test demanded that history never ask for a recount of a layer that nobody holds, which was this bug. `TestHistoryHasNoNodeAskForARecountOfWhatMayStillBeHad` replaces it. On real agents none of 32 aimed crashes and none of 56 restarts of the fleet then lost them. The simulator did not show the second case.

**Cost.** A root that restarts fetches the layers that it made.
