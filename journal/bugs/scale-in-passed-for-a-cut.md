# A scale-in passed for a cut

**How it showed.** A tester stopped half of 12 agents cleanly. A key at 90% of its rate had 11% denied, and quotas were charged for use that never came.

**The cause.** Stopped nodes are expected for a while, so answers were `partial`. Limits took that for a cut, and assumed that the stopped nodes' traffic went on.

**The fix.** A side is partial only if it lacks nodes that may be running.

**Test.** `limit.TestACleanScaleInIsNoCut`. Without the fix it denies 2 to 21% of the compliant key.
