# A view gave an old answer as converged after a pause

**Found by** a tester, on a real agent. A service was frozen, and its agent then hung. On waking, the view called an answer of 47 s converged.

**Cause.** The stream's events had waited in the socket, and the view took their age at sending for their present age.

**Fix.** The view keeps an upper bound on the agent's clock, from when it last asked and what the reply said. It adds an event's delay to its age, and asks again if that is over an epoch. Comparing with the host's own clock was rejected: a view of a remote agent could then stay stale for good.

**Test.** `client.TestAViewKnowsTheAgeOfAnswersThatWaitedForIt`.

**Cost.** One more request after a pause or a step of the clock.
