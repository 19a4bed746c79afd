# A sum with one keeper

**Found by** the check that opened this round, on real agents.

**How it showed.** A region was cut off soon after a minute was final. The majority's window fell from 540 to 360, and a breakdown by region from 72 to 48.

**The cause, on the writing side.** A first keeper shared live rows only after their minute, and a group's rows only every five minutes.

**The fix.** It passes each new row at once to the second keeper, which is in another region. A strained node does not, so that overload sends no more than before. Readers must therefore still notice what is missing.

**What failed.** Making the rows urgent was not enough: they still waited for the next beat.

**Its cost.** The same rows go in more requests.

**Test.** `TestARowAboveTheRegionIsSoonWithKeepersInTwoRegions`.
