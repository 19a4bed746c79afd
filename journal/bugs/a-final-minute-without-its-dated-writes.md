# A final minute lacked its dated writes

The check that opened this round found it. With no fault, a minute whose writes all had `at` read 0 of 900, `converged` and `final`, for 40 s.

A new minute whose live answers counted every node was read from those alone, and was final at its deadline. No live answer has a dated write.

A window with `end` is now [final only from rows](../final-from-evidence.md), 45 s later than before. One without `end` waits too, if its answers say that a node has taken a dated write.
`faults.TestAMinuteIsNotFinalWithoutItsDatedWrites` shows both.
