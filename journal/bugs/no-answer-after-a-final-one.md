# No answer after a final one

**Found by** the audit of 1,000 real agents with labelled series, on a saturated machine.

**How it showed.** On twelve agents that had just restarted, a stream said `not converged` for an epoch, 18 s after its close. A read on the same agent had already given that epoch's final answer.

**The cause.** A stream gives all the epochs that it missed 3 s together to be fetched. When those ran out it sent a refusal, and did not look whether the node had the answer by then.
A read goes on waiting after the total has come if peers may know more about its stripes, and the later epochs were not read at all.

Reading that code showed a second fault of the kind. If a final epoch's labelled metrics could not be fetched, the refusal was marked `final`, though the next read might have them.

**The fix.** The 3 s bound only what must be fetched: what the node holds is sent whenever its turn comes. An epoch that has an answer is never finally `not converged`, and a stream that lacks its labelled metrics at the deadline asks their holders once.

**Tests.** `TestAMissedEpochThatTheNodeHoldsIsToldHoweverLongTheOnesBeforeTook` and `TestAFailedFetchIsNoFinalAnswer`.

**Cost.** A stream whose labelled metrics are out of reach sends its refusal up to 3 s later. A read with `epoch` and `wait` goes on trying for them until its wait ends.
