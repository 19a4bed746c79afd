# A hung process that was stopped

**Found by** a tester, on real agents.

**How it showed.** An agent hung, and was replaced under its name at another address. It then got SIGTERM and SIGCONT, as from systemd. The replacement's confirmed write was missing from a `converged` answer, with no flag, in 3 runs of 4.

**Cause.** The old process began its stop before it had heard of the new one. It handed over an empty summary, which displaced the other's.

**Fix.** A process that is stopped just after it wakes from a stall, with no readings for the open epoch, runs on for up to 1 s, and so hears of a replacement. Only a write with readings claims an epoch.

**What failed.** The first form went by receipts. It passed in the simulator and failed on real agents, whose inputs take a receipt for no readings as they end. A tester then found that an idle `--statsd` claimed the epoch in the same way, with no stop at all.
The second form handed no empty summary over after a stall. The same tester found that this dropped the only record of a stop or a leave, so the node stayed expected.

**Tests.** `TestAHungProcessThatIsStoppedLeavesTheEpochToItsReplacement`, `TestAnEmptyWriteTakesNoEpochFromAReplacement` and `TestAStopJustAfterAStallIsNoCrash`.

**Cost.** Such a stop takes up to 1 s longer.

**Later.** Input that waited for the hung process still claimed the epoch, until [a woken process asked first](a-woken-process-asks-first.md). The tester's second case is [a replacement that joined late](a-replacement-that-joined-late.md).
