# Gaps of a clock that was adrift

**Found by** a search in the simulator, after a report that a node whose clock had been behind might have gaps in its history.

**How it showed.** Three nodes of eight were cut off, and their clocks were slewed 0.6 to 0.95 s behind. Long after the cut had healed and the clocks were right, their histories lacked two to four epochs, with no `lacks`.
Steps, restarts with a wrong clock, a machine that stood still, and slews with no cut left no gap.

**Cause.** A node whose clock is adrift shows no minority's total. But a neighbour that was still vouched for had agreed with it, so it took part. A node that takes part in an epoch and gets no answer says so for good, and never asks for it.

**Fix.** If the clock was adrift between an epoch's close and its deadline, to have no answer is not final. The node fetches one later, as for an epoch that it sat out.

**Test.** `TestEpochsWithNoAnswerForAClockThatWasAdriftAreRefilled`.

**Cost.** Such an epoch's `not converged` is no longer `final`.
