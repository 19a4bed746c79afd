# Requests that a peer took along

**Found by** `TestSettlingAuditOfStops`, which failed now and then. We ran its plan many times, with agents that logged each slow request.

**How it showed.** After a restart of the whole fleet, one agent gave OTLP 503 for two epochs in which it was counted. In other runs a clean stop took 3.7 s.

**Cause.** A peer acknowledged a request, and exited before it had replied. Nothing ended the wait but its limit.

| Who waited | For | How long |
| --- | --- | --- |
| A new process, which takes no OTLP request or named write until it has read its own shelf | A keeper's rows | 13 s |
| The successor of a stopping node, which copies a record | A piece of it, or an earlier offer of it, from another stopping node | 3 to 6 s |

**Fix.** A transfer now knows which process took it. Once another of that name is heard, settlement sends it the fetch, and `recall` gives the ask up.
A copy also leaves a peer that has said goodbye, if another has the same pieces. It stays with the only one, since a node may get a record after its goodbye.

In 360 simulated stops of several nodes of 12, with series and jitter, 6 took over 3 s before, and none after.

**Wrong guess.** We first blamed the slow stops on a taker of rows that had gone. The logs showed that the rows were long passed.

**What is left.** A reader still waits 13 s if the keeper stays away, or if it does not hear the successor, as in a large fleet.

**Tests.** `TestAFetchThatARestartCutsShortIsPutToTheSuccessor` and `TestACopyDoesNotWaitForAPeerThatHasGone`.

**Cost.** A fetch may be sent once more. Nothing more is sent to a peer that is merely silent.
