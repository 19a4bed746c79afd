# A missed epoch is told only once

**Found by** the check that opened this round.

After a pause, a stream tries for 3 s to fetch the epochs that its node missed. One that has not come gets a `not converged` event that is not `final`, and no later one. The history has it once peers are in reach.

**Still open.** To try again in each epoch would have every stream inside a cut fetch up to an hour of answers, again and again. To wait until the node holds the answer would serve only small fleets, whose nodes refill unasked. Neither was built, since the event says that it is not final.

**Test.** `httpapi.TestAMissedEpochIsToldOnceItCanBeFetched` is expected to fail.
