# A recorder's Close sent nothing at SIGTERM

**Found by** a tester, with the manual's own example. After two clean stops 1,135 of 1,395 orders had counted, and nothing was logged.

**Cause.** `defer rec.Close(ctx)` runs when the service's context has ended, so `Close` gave up at once. Its error, which the example drops, was the only report.

**Fix.** `Close` waits three seconds at least, unless its context has a deadline within those. What it gives up goes to `OnError`. Changing only the example would have left every program that had copied it.

**Tests.** `recorder.TestCloseSendsWhatIsLeftThoughItsContextHasEnded`, and `recorder.TestReadingsThatCloseGivesUpAreReported`.

**Cost.** While its agent is away, such a program takes three seconds longer to exit.
