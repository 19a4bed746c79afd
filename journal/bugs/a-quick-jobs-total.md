# A quick job's total was left out

**Found by** a tester, with the OpenTelemetry SDK for Go. A job counted 5,000 in half a second. Four runs gave 0 of 20,000, flagged.

**Cause.** The manual says that a first value is left out if it is over 10,000 and over 1,000 a second. For a new process the code had only the second bound.

**Fix.** It has both.

**Test.** `otlp.TestAShortJobsTotalCountsUpToTheStatedSize`.

**Cost.** An old total of up to 10,000, which a new process observes within its first ten seconds, passes for growth. At the default interval one of 60,000 already did.
