# An old answer as the newest

**Found by** a tester, on real agents.

**How it showed.** All clocks were 12 epochs ahead, and were set right. For three epochs the newest answer was one from 48 s before, `converged` and with an age of 0. It had a maximum of 10 while all nodes wrote 900.

**Cause.** A final answer never changes, so the epochs that come round again first keep theirs. The newest answer was simply the one with the highest number up to the open epoch.

**Fix.** The node notes which epochs had their answers before the clock came to them. They can still be read by number, but none is the newest. A first try noted only the epochs in flight, and missed the one before those.

**Test.** `TestNoAnswerFromBeforeTheClocksWentBackPassesForTheNewest` in `lab/faults`.

**Cost.** There is no newest answer for up to four epochs after such a step.
