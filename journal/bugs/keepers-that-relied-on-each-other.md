# Keepers that relied on each other

**Found by** an outside check of twelve real agents on saturated cores, deployed four at a time onto empty disks. Every stop was clean, and eight peers stayed.
Two minutes by region ended with 4,253 of 5,033 and 4,326 of 5,244 observations. A list of each disk's rows showed two shelves that were on three keepers' disks before one batch, and on none after it.

**Cause.** A strained node sends only the rows that may be last copies. It guessed that a shelf's other keepers stayed if one had been in step, fewer than two takers had refused, and most of the peers that it had heard from stayed.
A shelf's keepers are all in one region, and the peers that stayed were in the others. So all three guessed alike, and exited within 2 s.

**Why no schedule showed it.** The checker reads windows, and the region's sums have five keepers elsewhere. The loss shows only when those sums are made again.

**Fix.** A stop asks each keeper that was in step whether it stays, with one request for all the shelves that they share. It exits only once that very process has said so.
That one's stop then begins later, so there can be no circle. One that declines, is silent or has restarted no longer counts, and the shelf goes to a peer that stays.
The guess remains, but only to hold rows back while the reply is awaited. Always to send everything would be simpler, but is what [made stops slow](slow-stops-on-busy-hosts.md).

`TestKeepersThatStopOnBusyHostsDoNotRelyOnEachOther` looks at the stores. It lost 6 of 22 rows in all 16 cases before.

**What is left.** If the three crash and lose their disks, a sum that is made again is lighter than the one that survives, and gives way to it. So a late write cannot get into that minute.
That is a known issue. We see two cures, and have built neither. A sum could name its parts, which grows with the region.
Or late rows could rise in sums of their own, one for each minute of arrival. That needs new keys at three levels, and would not help the rows of a node that was away.
