# A step back of the clock made an answer final early

**Found by** random schedules, in 5 of 4,500.

**How it showed.** A node's clock stepped back by 13 s just after a close. It called that answer final 14 s before the deadline, and missed revisions.

**Cause.** The answer was made final only so that its epoch would take no writes when it opened again.

**Fix.** It is held instead: its epoch takes no writes and no totals, and it ends at its old deadline by the monotonic clock. If the clock comes forward again, it takes revisions.

**Test.** `faults.TestAStepBackMakesNoAnswerFinalBeforeItsDeadline`.

**Cost.** None.
