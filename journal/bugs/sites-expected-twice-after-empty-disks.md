# Sites that were expected twice after losing their disks

**Found by** the check that opened this round. It is **open**, and no fix has been built.

**How it shows.** Of 81 nodes in 75 regions, 57 one-node sites crash and return on empty disks, in two waves. The fleet then expects 86 or 88, in one real trial of four. It errs towards `partial`.

**Likely cause,** from reading. A site with no floor of its own passes for new while the fleet's floor has places that nobody accounts for. Its id is then added to the fleet's fingerprint again, so a census of all the old sites no longer matches that.

**Left to try.** Keep the fingerprint of the last census that lacked nothing, and drop the unnamed places when it matches again. That could forget a newcomer which crashed before its neighbours heard of it, which is the worse error.

**Test.** `TestManySitesThatReturnOnEmptyDisksAreExpectedOnce` shows it in some of its fleets.
