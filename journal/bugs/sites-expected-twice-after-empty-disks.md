# Sites that were expected twice after losing their disks

**Found by** the check that opened this round.

**How it shows.** Of 81 nodes in 75 regions, 57 one-node sites crash and return on empty disks, in two waves. The fleet then expects 86 or 88, in one real trial of four. It errs towards `partial`.

**Cause.** A site with no floor of its own passes for new while the fleet's floor has places that nobody accounts for. Its id is then added to the fleet's fingerprint again, so a census of all the old sites no longer matches that.

**Fix.** A site's count says how often it was taken for new while any place had no name. If the fleet's fingerprint is that of the named sites and of just those ids again, no place is anybody else's, and the rest goes.
Of 32 simulated fleets, 10 expected too many while sites were away, and none did once all were back. Four of those ten were run without the fix, and stayed at 84 to 93.

**Rejected.** To go back to the fingerprint of the last whole census could forget a newcomer that crashed before its neighbours heard of it.

**What is left.** If a real newcomer joins meanwhile, the sums do not match, and the extra places age out.

**Cost.** Up to 15 bytes in the line of such a site, while any place has no name.

**Tests.** `TestManySitesThatReturnOnEmptyDisksAreExpectedOnce` and `roster.TestASiteThatWasTakenForNewLosesItsSecondPlace`.

## In a new fleet

A new fleet of 76 in 70 regions, most behind NATs, expected 120. We took that for the same fault, but it outlasted the fix, and 60 simulated starts did not show it.
A log of each census on real agents did. The first epoch had a total of 73. A second maker learned that floor, and then heard all 76. Every node sits that epoch out, so it took the 49 sites with no floor for new, though only 3 were.

A founder now takes the sites that it hears in that epoch to be in that floor. A site that is in the first total, vanishes before the second, and is known to no neighbour can so lose its place, as it would by vanishing a moment sooner.
`roster.TestASecondTotalOfAFleetsFirstEpochAddsNoSiteTwice` shows it.

That held only for a floor of the same epoch. `fuzz --mode sites --seed 770116` then had a new fleet of 138 expect 248 to its end. It had added its second epoch up before its first.
The rule now holds for a later floor too: `roster.TestALateTotalOfAFleetsFirstEpochAddsNoSiteTwice`.
