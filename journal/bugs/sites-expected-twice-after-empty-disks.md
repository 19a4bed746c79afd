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
