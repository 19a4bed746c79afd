# A minute that went with its zone

**Found by** the check that opened this round.

**How it showed.** A zone vanished, and a node elsewhere restarted in the same minute. The window lacked the zone's writes, though every survivor had them in final answers.

**Cause.** An open minute's rows had copies only in their own region. So only live answers had the zone's writes, and a window takes each metric from one view or the other.

**Fix.** The keeper that gets each epoch's second copy is [in another region](../where-a-sites-rows-are-kept.md), for regions of up to 64 nodes.

**Tests.** `settle.TestAnOpenMinuteOutlivesItsSite`, and `TestTheMinuteInWhichASiteVanishesTurnsFinal`. The second was a case of a test that is expected to fail, and began to pass because its rows now survive.
That test now loses two sites that keep each other's rows. We first gave it a region of 65 nodes, where nothing stayed owed, and did not trace why. The case holds on real agents, in 4 trials of 4.

**Cost.** No more copies are sent, but one of them goes further.

**Still open.** A larger region's open minute has no copy outside it.
