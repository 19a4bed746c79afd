# A hung process that was stopped

**Found by** a tester, on real agents.

**How it showed.** An agent hung, and was replaced under its name at another address. It then got SIGTERM and SIGCONT, as from systemd. The replacement's confirmed write was missing from a `converged` answer, with no flag, in 3 runs of 4.

**Cause.** The old process began its stop before it had heard of the new one. It handed over an empty summary, which displaced the other's.

**Fix.** A process that stops within a tenth of an epoch of waking from a stall hands over only the epochs for which it has confirmed readings.
The first form of this went by receipts. It passed in the simulator and failed on real agents, whose inputs take a receipt for no readings as they end.

**Test.** `TestAHungProcessThatIsStoppedLeavesTheEpochToItsReplacement`.

**Cost.** Such a stop, with nothing confirmed, counts as a crash: the node stays expected.

**Not mended.** A pause of under 5 s is no stall. The tester's second case is [a replacement that joined late](a-replacement-that-joined-late.md).
