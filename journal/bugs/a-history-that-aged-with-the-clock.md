# A history that aged with the clock

**Found by** a tester, on real agents.

**How it showed.** All clocks jumped 2 h ahead for 20 s, and came back. Every earlier answer was gone from `/v1/history`, with no `lacks`.

**Cause.** Answers and records were dropped by the wall clock, as soon as a majority agreed on the new time.

**Fix.** For an hour after a jump, things age by the monotonic clock if that is slower.

**What is left.** Clocks that all jump back by minutes look the same as clocks that were ahead and have been set right. The answers that then lie in the future are dropped, so that their epochs can be counted when they come.

**Test.** `TestTheHistoryOutlivesAJumpOfAllClocksAhead` in `lab/faults`.

**Cost.** After a suspend, or a clock that was behind, the history may hold answers that are over an hour old by the new time.
